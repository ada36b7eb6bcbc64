# A restore changed header keys that are not UTF-8

A tester (a model) restored a Latin-1 header key. Each invalid byte became U+FFFD.

**Cause.** The restore decoded each record for Kafka's producer, whose header keys are strings. No string encodes to invalid UTF-8, so no use of that producer can keep them.

**Fix.** `EncodedRecord` keeps everything after a record's offset and timestamp as bytes. `PartitionWriter` builds idempotent batches from them, and `LeaderClient` sends those through the client's network layer, which keeps TLS and SASL.
Sending the source's batches whole was rejected: a compacted one has holes, and a partition of single-record batches would need one round trip per record.

**The same mistake.** A missing timestamp is no longer replaced, and a committed offset of -1 no longer becomes 0. `retention.ms` is suspended during the copy, and a topic gets its partitions' highest replication factor.
The type `LogAppendTime` cannot be kept, because no client may write it; the time is kept, and the manual says so.

**Tests.** `PartitionCopyTest.keepsTheBytesOfAHeaderKeyAndAMissingTimestamp`. The class's other tests now decode the batches that the writer sends.

**Cost.** One batch of 256 KiB is in flight per partition instead of five. The rate was not measured.

**A regression of this fix.** A batch's header takes no base timestamp below -1, so one record from before 1970 ended the restore. The tester of the fix found it. Such a batch now has the base -1: `PartitionCopyTest.keepsATimestampBefore1970`.
