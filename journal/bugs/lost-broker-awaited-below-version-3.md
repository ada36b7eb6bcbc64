# Below cluster version 3, recovery waited for a broker that had long left the ISR

**Found by** a tester, which is a model.

**How it showed.** A broker was lost before an upgrade, which therefore stayed at cluster version 2. After an outage, its partitions waited for it until a forced election.

**Cause.** Leaders confirmed superseded replicas only from version 3, because an older controller accepts the confirmation without recording them, and the leader would repeat it without end.

**Fix.** Leaders confirm at every version; below 3, at most once in 10 s per partition. That is safe with older nodes: they skip the list, and a partition record of an older controller clears it.

**Tests.** `IsrProposalTest.belowClusterVersion3ConfirmsCopiesAndRepeatsThatEveryTenSeconds`, `ClusterVersionTest.recoveryDoesNotWaitForASupersededReplicaThatKeepsTheVersion`.

**Still open.** If the outage comes before a leader and a controller of this release have run, as in an upgrade with a full stop, nobody has confirmed anything. Older metadata does not say whether the broker left a day or a millisecond before the outage. A first attempt waited only 10 s for former ISR members. It was withdrawn, because it brings back [a loss of acknowledged records](suspected-1-corrupt-last-wal-frame.md). `ClusterVersionTest.recoveryDoesNotWaitForAReplicaThatLeftTheIsrOfAnOldLeader` is expected to fail.

**Cost.** While an older controller is active, one metadata record per 10 s for each partition that lacks a former member.
