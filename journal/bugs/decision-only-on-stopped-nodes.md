# A decision that only stopped nodes have

**Found by** a model, by reasoning.

**How it shows.** A decision commits on two of three controllers. One of them stops, the other returns on an old disk, and every broker that applied the decision is down. The quorum continues without it. The stopped controller's copy was then overwritten, if the decision was among its last two entries.

**Cause of the overwrite.** Only a later entry proves that an entry was committed. Without one, the decision looks like an uncommitted suffix, which Raft must discard.

**Fix.** An admin change is answered only after a further entry, which records its commit, has committed too. The returning controller then [refuses the other history](operator-10-remount-controllers-in-turn.md), and the operator chooses one. `DivergedHistoryTest.logProvesTheCommitOfACompletedAdminRequest` shows the proof, and `LogSummaryTest` the refusal. A last entry that no admin client was told of, such as an election, is still overwritten; the brokers that applied it are refused and keep their data.

**Cost.** One more sync of the quorum and one more metadata version per admin change. Concurrent changes share it.

**No gate can prevent the rest.** The running nodes have the same bytes as in a run without the decision, in which one controller and at most half of the brokers are lost for good, as with a rack. That cluster must start. `StartupGateTest.waitsForADecisionThatOnlyStoppedNodesHave` is expected to fail: its input equals that of `startingBrokersOpenTheGateWithOneOfThemMissing`. The alternative is that no decision takes effect before most brokers have stored it. Then no leader could be elected while half of the brokers are down.

That argument missed that the third controller can be a witness too; see [witnessed decisions](../decisions/witnessed-decisions.md).
