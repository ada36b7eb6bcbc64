# A burst of ordinary Produce requests ended the broker

A tester (a model) let 4,000 connections send one request of 270 KB each, at the same time, on a machine with 1 GiB. The broker exited with `OutOfDirectMemoryError` within two seconds.

**Cause.** An exhausted `requests` pool still let each idle connection read 64 KiB, for which the decoder allocated 256 KiB.

**Fix.** While the pool is exhausted, a connection may read 2 KiB, and its buffer does not grow ahead. A larger request waits in turn until a reserve [admits all of it](../decisions/connection-memory.md).
Four variants are fixed with it:

- Complete requests that waited for heap or a quota accumulated, because the permission to exceed the pool ended with a request's last byte.
- A small read kept its buffer of up to 1 MiB until the connection's turn, and only its bytes were charged.
- Each connection could hold 64 KiB of unread Fetch responses, and 64 KiB of others. These now end at three times their pool.
- A request that the broker did not read counted as stalled after 20 s, although others were completing.

**Tests.** `ConnectionMemoryTest`. In the tester's case, all 4,000 requests succeed.

**Cost.** One copy of each read that fills less than half of its buffer. While `requests` and the reserve for small requests are both full, requests of 2 to 64 KiB wait, which they never did before.
