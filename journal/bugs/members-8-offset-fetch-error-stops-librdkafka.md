# After a pause of its coordinator, a librdkafka consumer owned partitions and never read them

**Found by** a tester (a model), with a pause of 4 s and both group protocols.

Cause, fix, test and cost are those of [record-2](record-2-librdkafka-member-never-starts.md). The fix also covers a confirmation that times out without a move.
