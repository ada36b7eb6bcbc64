# ISR members keep different log starts after a forced election (open)

**Found by** a tester (a model). The winner of a forced election had missed a DeleteRecords up to offset 500. With all replicas in the ISR again, consumers
read offsets 0 to 499, which vanished at the next handover.

**Cause.** A returning follower keeps its log if its start lies within the prefix that it shares with the leader. That start is from the discarded history,
a log start never falls, and a stream carries one only from the leader to the follower.

**Designs.** None was implemented.

| Design | Problem |
|---|---|
| The leader adopts the follower's start within the common prefix | The deletion can depend on discarded records: `retention.bytes` counted them, or they were the snapshot for which the group log was trimmed. The leader would delete at once what only a handover deletes now. A follower without a discarded suffix is no exception, since a log start precedes the batches above it. |
| A follower whose start is above the leader's quarantines its log and copies the leader's | Under retention that is the usual case, so whole logs would be copied to the quarantine. It also removes the copies that an incomplete or corrupt leader needs. |
| The follower lowers its start and backfills the gap as an absent range | Safe, and the one to build. It needs a WAL entry that lowers the start and prepends the leader's epoch history, and the leader's start before the follower's admission. |

**Tests.** `DiscardedLogStartTest.nextLeaderKeepsTheRecordsBelowADiscardedLogStart` is expected to fail. `forcedLeaderKeepsTheRecordsBelowADiscardedLogStart` rules out the first design.
