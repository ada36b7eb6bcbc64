# A librdkafka member of the consumer protocol never started on a slow link

**Found by** a tester (a model), with a round trip of 1,200 ms. The member had no partition after 90 s.

**Cause.** A member that awaits partitions gets an interval of 50 ms. librdkafka uses the interval as the timeout of its next heartbeat, so it read no
later response and kept that interval.

**Fix.** librdkafka gets at least 3 s, unless its group overrides the interval. The broker holds its join for up to 1 s, and polls the coordinator for
it, so that its first assignment does not wait for that interval.

The regular interval of 1 s was tried first, and failed the tester's case: after one timeout, each queued heartbeat timed out during the next handshake and
ended that connection. A floor that follows the round trip was rejected, because a client on a link that slows down would never learn it.

**Test.** `MembershipApisTest.onlyAClientThatToleratesItGetsAShortHeartbeatInterval`.

**Cost.** A librdkafka member learns of a revocation or a moved partition within 3 s, instead of 1 s or less.

**Not covered.** A round trip above 3 s needs a longer `consumer.heartbeat.interval.ms`.
