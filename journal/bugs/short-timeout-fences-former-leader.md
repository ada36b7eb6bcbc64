# One producer's short timeout made a handover refuse other producers

The tester of [the new barrier](../decisions/handover-barrier.md) (a model) ran one producer with `request.timeout.ms=200`. Without any fault, others with `retries=0` failed, and kafka-python was reordered. 0.4.0 did not do that.

**Cause.** A batch waited for half of its timeout, and then fenced the former leader. A flush starts only after 100 ms, and a fence covers every client of the partition.

**Fix.** A batch waits at least 2 s before it fences, whatever its timeout.

**Test.** `HandoverBarrierTest.shortTimeoutOfOneClientDoesNotFenceTheFormerLeader`.

**Cost.** While a flush is slow, such a producer can time out.
