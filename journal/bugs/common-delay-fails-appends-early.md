# A delay of all partitions failed some appends early

**Found by** a model, in traces of benchmarks on a shared disk and with CPU time withheld. Producers retried hundreds of batches per second with `NOT_ENOUGH_REPLICAS_AFTER_APPEND`, although no partition was stalled.

**Cause.** A partition counted as the one that blocks its connection if any later batch had committed. That is also true at the start and at the end of a delay that all partitions share.

**Fix.** `StallDetector` counts from the first delayed commit, and waits 200 ms longer if nothing in the connection's latest request has committed. [The measurements](../decisions/delay-amplification.md#early-errors-for-a-delay-that-all-partitions-share) show fewer retries and the same p99.

**Test.** Two cases of `StalledPartitionTest` with a common stall.

**Cost.** If a client's last request has only stalled partitions, a real stall delays its other partitions once for 260 ms instead of 60.
