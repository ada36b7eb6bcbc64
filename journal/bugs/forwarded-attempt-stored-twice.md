# One attempt of a forwarded batch was stored twice

The simulator found it (`--seed 1133 --scenario PRODUCER_EXPIRY` at 07a587ca). On real processes, librdkafka with `retries=0` sent 0, 1 and 2 to a former leader.
A proxy dropped the leader's result for 2, and the leader was killed. The log held 0, 1, 2, 2. Without the dropped result it held 0, 1, 2.

The next leader recognizes a forwarded batch only by its position, and `ForwardingQueue` sent batches whose position it did not know.

| Case | Found | Rule |
|---|---|---|
| The connection closes before the first result | Simulator, real processes | The batch is rejected, so its client decides about a retry |
| An earlier batch fails while this one is in transit, and its result was ignored | Reading | The result of a cancelled attempt records the position, and the next leader is used only after it |
| Two leaders have appended it, and a third has only the first copy | Reading, unit test | The third leader acknowledges it at its last position, or rejects it |

The first fix rejected such a batch with `NOT_LEADER_OR_FOLLOWER`, and the log on real processes was unchanged: librdkafka sent a fourth request despite `retries=0`.
A batch that may be stored now gets `REQUEST_TIMED_OUT`.

Searching the next leader's log for the batch would avoid the rejection if it is absent. That needs reads of an unbounded range, for a crash that
the guarantees already exempt.

`reelectedLeaderDoesNotAppendAheadOfABatchThatItIsForwarding` relied on such a resend. It now uses a batch that was never sent, and a second test has the old steps.
