# Slow clients stopped all requests above 2 KiB

The load `slow-frames` of the stress suite found it: 1,600 connections send requests of 60 and 900 KB at 3 KB/s. Another client's records of 8 KB took up to 27 s.

**Cause.** The slow frames filled the pool and both [reserves](../decisions/connection-memory.md), and each received just enough not to count as stalled.

**Fix.** A quarter of each reserve admits only requests whose rest is already in the socket, by `FIONREAD`. For a frame above 64 KiB, 32 KiB suffice if its connection has completed one before: without that, stalled frames of 900 KB still delayed a producer by 14 s once its requests exceeded its socket buffer. After 4 s, a frame also counts as stalled if its rate cannot complete it before its timeout.

**Tests.** `ReadAdmissionTest`, `ReceiveQueueTest`.

**Cost.** Requests that exceed their socket's buffer share three quarters of a reserve. Each waiting connection makes a system call every 50 ms. With TLS, a request above one record can look incomplete.
