# A throttled producer delayed the handovers of its topic's other partitions

The tester of [the new barrier](../decisions/handover-barrier.md) (a model) kept one producer above its quota on partition 0, and moved partitions 1 to 5. Their producers waited 15 s, and the fence then reordered kafka-python. 0.4.0 did not do that.

**Cause.** To make a flush independent of the partition count, the input barrier tracked connections by topic. A quota can mute one for minutes.

**Fix.** `DispatchTimes` waits for a muted connection only if both a bit of the topic and a bit of the partition match. Its first batch for another partition is skipped, as for another topic, and is refused if a later one has passed it.

**Test.** `InputBarrierTest.waitsForAThrottledConnectionOnlyIfItIsAProducerOfThePartition`.

**What remains.** Partitions whose indexes differ by a multiple of 64 share a bit.
