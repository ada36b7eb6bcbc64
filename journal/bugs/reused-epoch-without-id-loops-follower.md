# A reused leader epoch without a marker ID keeps a follower in a reconnection loop

**Found by** a tester (a model), on real processes, in 2 of 2 runs. A control run without 0.2.0 passed.

**How it shows.** Under 0.2.0, lost entries start epoch 1 after 300 records. A controller that continues from a backup elects broker 1, which has 100 records, in epoch 1 too. No client writes to it.
After the upgrade and the acceptance of the loss, broker 1 logs `Leader of __consumer_offsets-1 sent a batch that does not follow (epoch 1, offset 1)` about 50 times per second.
It stayed outside the ISRs of 32 of 51 partitions, also after a restart of all brokers. No record was lost.

**Cause.** `PartitionLog.findConflictingEpochMarker` compares only IDs, so a marker without an ID matches one of the same epoch at another offset. `OutboundStream.checkPosition` checks only the epoch's end.
The leader sends batches of epoch 0 to a follower in epoch 1. `Follower.appendBatches` throws, which closes a connection that other partitions share.
A tail join ends the loop after 1 s, but not in the offsets topic, and only if the high watermark is above the follower's end offset.

**Test.** `RetainedLogTest.followerCopiesTheWinnerAfterAnEpochStartedAtTwoOffsetsWithoutMarkerIds` fails without the fix: the follower rejects the batch of epoch 0 about 1,500 times in 30 simulated seconds.
It uses one ordinary partition, whose high watermark excludes a tail join. `followerCopiesTheWinnerAfterAnEpochStartedAtTwoOffsets` differs only in having marker IDs, and passes.

**Fix.** `findConflictingEpochMarker` also reports one epoch with two start offsets, unless the higher marker is the first of its list, because a snapshot can put that one at the log start.
It returns the lower marker, so backfill and repair take nothing from the other history between the two offsets. `EpochTableTest` covers both orders.
The reproduction passed once on real processes, with 51 full ISRs and no closed connection.

**Cost.** None; no format changed.
