# A late admin request overwrote a change that was decided but not answered

A tester (a model) stalled the link from a broker to the controller for 0.8 s. A client gave up on `retention.ms=1000` and set a longer one through another broker. The first value stayed in effect.

**Cause.** A change superseded older requests only from its answer, which waited for the stalled broker. The check also ran at a request's arrival, not when it left the controller's queue.

**Fix.** A change counts from its decision, and the check runs immediately before the handler. With one version per resource, that starves nobody else.

**Tests.** `DelayedAdminRequestTest.rejectsRequestThatPassesADecidedChange` and `servesConcurrentChangesOfOneResource`.

**Cost.** Concurrent changes of one resource are resent, one winner per tick of 50 ms.
