# Five bugs of the consumer group protocol

**Found by** a tester, which is a model, with stock Java and librdkafka clients. Each repeated, and passed without its trigger.

| Effect | Cause | Fix |
|---|---|---|
| Two members owned a partition for 16 s, and an acknowledged offset was rewound | After a failed heartbeat, Java reports the partitions of its last finished reconciliation. During a slow assignment callback, that looked like a revocation | A partition is revoked only after a report that includes it. The log has the unreported ones, so a gain costs one more entry. The rebalance timeout covers that wait |
| A pattern blocked a request worker until a restart | RE2J 1.8 follows case folds until it returns to the first character, and U+1C80 folds one way | A case-insensitive pattern must be ASCII |
| A static member inherited its predecessor's pattern, so a partition had no reader | Java omits the pattern in a join, and null meant unchanged | A join keeps nothing |
| A member's last, unawaited commit was dropped after a takeover | Only classic generations raised a commit's earliest send time | Each member epoch does too |
| OffsetDelete named a subscriber that had left | The filter matches everything while a target is being computed | A retriable error meanwhile |

I had seen the first race while designing, and accepted it because I believed that the late commit would be fenced. It was not: the member had adopted its new epoch, and the current epoch may commit any partition.
Checking ownership in every commit was rejected, because applications that commit a map of all partitions that they ever read would then fail for good.
The simulated member reports what it owns at once, so it could not show this.
