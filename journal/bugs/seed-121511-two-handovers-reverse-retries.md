# Two handovers in quick succession reversed retries without idempotence

**Found by** simulator seeds 121511 and 131328 on `02ed9db7`, 2 of about 31,000. Not fixed.

**Cause.** The leadership moved twice, 40 and 244 ms apart, while the Java producer still sent to the first leader. That broker then refused its pipelined batches with `NOT_LEADER_OR_FOLLOWER`.
The client retried them at the third leader, all but the first in reverse order.

**Test.** It is a trigger of the known issue of `RetryOrderTest.retriesOnAnotherConnectionKeepTheirOrder`, which is expected to fail.
