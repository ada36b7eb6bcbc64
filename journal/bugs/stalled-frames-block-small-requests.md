# Stalled frames stopped all requests of 2 to 64 KiB

A tester (a model) stopped 1,500 connections one byte before the end of a request of 60 KB. Other producers' records of 4 and 16 KB took 38.6 s, and 0.01 s on 0.4.0.

**Cause.** The stalled frames filled the pool and the [reserve](../decisions/connection-memory.md) for small requests, and left only after the timeout of 20 to 30 s.

**Fix.** A frame that holds a reservation, and receives less than 2 KiB in 2 s while others wait, closes its connection. Its bytes go to the newest waiting requests.
A frame asks for a reservation only after its first 1 KiB.

**Tests.** `ConnectionMemoryTest`: `stalledRequestsDelayAnotherClientByOneStallTimeout` and `stalledRequestStaysOpenWhileNoOtherWaits`. In the tester's case, the records take 1.7 s.

**Cost.** While stalled frames fill a reserve, another request still waits for about 2 s, and longer if further stalled frames arrive after it. A client that pauses for 2 s within a request must then reconnect.
