# Reviews of changed checks

A check that changes together with the product can lose its strictness unnoticed, since everything still passes. Each change
below was therefore compared with its previous version by a model that had not written it.

## First review

| Change | Verdict |
|---|---|
| The simulator's append timeout counts running time | The earlier version was never committed, so there is no comparison. It fails in seed 11 when appends never time out |
| Readers retry from the listener | Every read is checked as before, with the same deadline. That commit also shortened the healthy period under memory pressure, and the next one restored it |
| Recovery waits for a graceful restart | Stricter: one more condition, within the same 60 s |
| The final shutdown overrides a pending restart | As strict: every broker must still stop and release its resources |
| `CrashModelTest`, 40 to 100 seeds | Stricter: a superset of the seeds. An earlier cut from 700 to 400 steps added as many interleaved operations |
| The Snappy error in `ProduceTest` | The new error is right, but that assertion was the test of the size limit before allocation. A new test covers it, and fails without the limit |
| `IsrProposalTest` ignored proposals without admissions | Weakened. It now expects the one removal, and then no proposal. The product passes |

## Second review, from commit 733412d

| Change | Verdict |
|---|---|
| The simulator's producer no longer gets `UNKNOWN_PRODUCER_ID` | **Weakened.** That error had been the only sign of lost producer state. With that state dropped from checkpoints and snapshots, 0 of 200 seeds failed. `ProducerStateChecker` now asks the leader's log, and 11 of the same 200 fail. The mutation `producer-snapshot` keeps the case |
| It ignored the new `DUPLICATE_SEQUENCE_NUMBER` | **Weakened.** Such a batch used to get a sequence error, which was checked. That check applies again, and the batch must be committed |
| The bench accepts an acknowledgment without an offset | **Partly weakened.** One unobserved offset, as retention causes, disabled the search for all such records of the partition. Now only an unobserved offset between the record's neighbours does |
| `IdempotenceTest`: an unknown producer continues | As strict: it also checks the offsets, a retry after an election, and the log |
| `ProduceTest` injects another sequence error; `ModelledLog` expects `OLD_DUPLICATE` | As strict: neither error is retriable, and each assertion still names one exact result |
| `LeaderFuzzTest` waits 10 ms after a reset | As strict: the assertions are the same, and the reset was always meant to precede the election |
| Probe topics have two replicas | As strict: they time the controller, and the loss of an only replica is outside the guarantees |
| `QuorumReplicationTest`, full disk | Stricter: the old assertions moved to a failed disk, and a full one must now resign, rejoin and converge |
| The simulator's bit rot | The checks are stricter and the fault occurs in more runs. In runs that allow any file, half of the faults are now limited to segments and indexes, so the WAL and checkpoints are hit less often |
| `DirectoryHealthTest` follows a lower limit of the healthy period | Stricter: each period is still bounded from both sides to 200 ms, and the limit itself is now reached |
| `DataDirectoryFuzzTest`, `StockClientsIT`, `SegmentDamageTest`, `SharedFileTest` | As strict: the assertions moved, or read the same range through another interface |

All 42 mutations were then run again, and a test failed for each. The simulator missed `leader-marker` and
`heartbeat-broker-epoch` in 2,000 seeds, although it had once found both within 300. That looked like a loss of sensitivity, but
at commit 733412d they failed only 0 and 1 of 2,000 seeds.

## Third review, from commit a18f939

| Change | Verdict |
|---|---|
| The churn adds partitions to a topic that has too few | **Weakened.** It also did so after its own creation had succeeded, which would hide a broker that creates too few. It now adds them only after `TOPIC_ALREADY_EXISTS`, and so no longer trusts a description that may be stale |
| The in-sync check lists the topics again with each retry | As strict: the condition and the timeout are the same, and a topic that vanished before the listing was never covered |
| `IdempotenceTest`: a sequence gap is retriable once | As strict: each case names both exact errors, in order |
| The bench retries the creation of a topic with a random name | As strict: only retriable errors are retried, before the measurement and within its timeout |
| `LogReconciliationTest`, 1,500 to 15,000 records | Stricter: the same assertions on a longer catch-up |
| `IdempotenceTest`: a gap needs three attempts on one connection | As strict: each attempt has one exact result. No test fixed the delay of 2 s, and one now does |
| The simulator accepts any encoding of a renumbered batch | As strict: other producers' batches have one encoding, and a renumbering itself fails the run |
| [The wiped follower](#the-wiped-follower-in-isrproposaltest) in `IsrProposalTest`; idempotent producers in `RepairTest` | As strict: only the set-up changed |
| [The simulator's consumer](#the-simulators-consumer-after-the-faults) fetches without pauses after the faults | As strict for a blocked read, since only a fetch that advanced is repeated at once. Slow reads now have the part of the deadline that the pauses took |
| The slow start moves from `IoSchedulerTest` to `ColdReadPacerTest` | As strict: the initial rate is still bounded from both sides, and the full rate is due sooner |
| `RecoveryTest` replaces `CrashModelTest` for the mutation `recovery-sync` | Stricter: it no longer depends on a random schedule |

## The simulator's consumer after the faults

Seed 246672 reported a blocked consumer. It was advancing by 90 records/s: it waited 50 ms between fetches, and a fetch returned
about one 8 KiB window. After the faults, a consumer that has advanced now fetches again at once. The deadline and the checks are the
same, and the same seed on the same build recovers in 5 s.

## The wiped follower in `IsrProposalTest`

The test restarted the follower and then waited for its removal, but the leader often proposed that during the restart. It failed
with 260 of 300 scheduler seeds. It now waits first, has the same assertions, and passes with all 300. Its author checked that it
still fails with the mutation `admission-durable`.

## Fourth review, from commit fe0454a

Covers every test, checker and tool of that commit that was changed or deleted since, apart from edits of imports and signatures.

| Change | Verdict |
|---|---|
| `IoSchedulerTest.oneStallDoesNotLimitReads` was deleted with the read pacing | **Weakened, and it hid a regression.** In the model, one WAL stall of 2 s caused eight reductions of the background budget, from 1,000 to 42 MB/s, and the rate took 25 s to recover. `CongestionController` now reduces once per stall. `oneStallCausesOnlyOneReduction` requires 75% in the next second |
| `DirectoryHealthTest` lost `hasSpareBandwidth` | **Weakened.** Nothing tested that an unhealthy directory slows background work. `degradedDirectoryLimitsBackgroundWork` does |
| `CommitRuleTest` grants a lease before both followers fall silent | **Weakened.** The case without a lease has another error now, and had no bound on its time. A new test requires that error within the same 2 s |
| The mutation `gap-same-connection` was deleted | **Weakened.** The rule moved to `ValidationQueue`, which has one history per connection, while `IdempotenceTest` supplies its own histories. The mutation is back, with a test in `ProduceTest` |
| `ModuleOrderTest` exempts `LocalFileSystem` | **Weakened.** It needs `Thread.sleep`, but was also allowed sockets. It is now exempt only from the rule on threads. The exemptions of the controller benchmark and `BenchCommand` follow code that moved from `cli` |
| `TopicConfigTest` | **Weakened.** `remote.storage.enable=true` is still rejected, and its row is back. Compaction and the codecs are now supported |
| The simulator's acknowledgment in a recreated topic | **Weakened.** Old Produce versions name no topic ID. If two topics of that name could hold the batch, nothing was checked. The batch must now be on two disks in that case too |
| The simulator permits one commit per numbering, and without idempotence one per attempt | As strict: its clients now retry and renumber as the stock ones do. A sequence error still fails the run unless the client restarted its sequence or the topic was recreated |
| `ReplicaChecker` does not read backfilled ranges | As strict: `ConvergenceChecker` reads every replica from its start, and `CopyChecker` is new |
| The other tests of `ColdReadPacer`, `CatchUpPacer` and the read pacing | Their subjects are gone. `BackgroundBudgetTest` has the slow start, the idle case, the minimum rate, the baseline and the unknown cap, whose first case keeps the limit of 1% paused and raises the used share from 70% to 80%. `LaggingReaderTest` is unchanged. The rate at a loop delay has wider bounds, 0.6 to 1.9 times the target instead of 0.75 to 1.25, because the new controller probes |
| `ScrubTest` checks its class in the budget instead of its yielding | As strict together with `waitingClassesShareTheLimitByWeight`, which bounds the share to 5%. The padding test went with the repair in place |
| `ScrubTest` repairs in several steps after a power loss | The same final assertions. Without the index, a scan cannot pass the corrupt bytes, which a repair no longer overwrites |
| `BrokerRecoveryIT` looks for the log line of the repair instead of the repaired byte | As strict: a repair writes a new file, and the line follows its commit. `CorruptionIT` reads from the repaired replica alone |
| `DirectoryImage` and `SharedFileTest` no longer expect a `.repair` file | Those are no longer written. `RepairedVersion1Test` reads them |
| `QuorumReplicationTest` gets its stale term from a restart | **Weakened.** Cluster version 1 still refuses a large entry, and its new test did not check that the next entry of that term is dropped too. It does again |
| `RepairTest` expects a sequence error for the retry of a lost batch | As strict: one exact result, and the earlier success acknowledged records that no replica had |
| `DistributionIT` no longer checks the sample files | Stricter: `SecurityPageIT` starts nodes from them and allows no warning. It needs kcat, which CI requires |
| Random payloads in `TestBroker` and four integration tests | Only the set-up changed: they need files of a certain size. `ModelledLog` alternates both kinds |
| `RetentionClockTest` drops the expiry of a copy by its timestamp | That rule deleted records early. `BackfillTest` checks that a copy keeps its write time |
| `ProducerExpirationIT` retains no expired row | It keeps the behavior that it tests. The new default has its own test |
| `QuorumDamageTest` corrupts every snapshot that remains | As strict: it removes a race with a newer snapshot, and the assertions are the same |
| The order check of handovers excludes a topic that its leader does not know yet | Not a handover, and `guarantees.md` states it |
| The fault run passes `retries=0` | As strict: that was the default of `--non-idempotent` |
| The fault run's 3-record producer skips sends above a backlog of 2,000 | A lighter load, with the same checks. See [the experiment](../bugs/librdkafka-backlog.md): that client cannot catch up on Kafka either |
| The simulator permits a sequence error for an old retry whose original is deleted | Follows a change of the product, which no longer acknowledges what it cannot compare. The exemption needs five later batches and a deleted original, and `guarantees.md` states it |
| It permits a replaced leader's own high watermark in a Fetch response | Narrow: only while that replica's epoch is outdated. ListOffsets must still be current, and no promise covers that field |
| It permits librdkafka without idempotence to overtake batches in flight to a former leader | The client's behavior, which `guarantees.md` now states. The other clients and the idempotent case are checked as before |
| It checks an acknowledgment without an offset in a recreated topic only at the end | As strict: fe0454a checked implicit acknowledgments only at the end, too |
| The fault run's `ACK_WITHOUT_TWO_REPLICAS` needs all brokers but one to be down | Substitutes make the old condition wrong. The new topic with a replica on every broker checks outages of any two |
| The models | The checks of fe0454a keep their invariants. The new rules are behind definitions, apart from the tail join in two models, which only adds states |

## Fifth review, at commit 43dbb9b

| Change | Verdict |
|---|---|
| `TailJoinIT` appends random values | As strict: only the set-up changed, and the throttle needs that many bytes. Backfill of compressed segments is left to the simulator and the fault run |
| The Sarama client retries `COORDINATOR_LOAD_IN_PROGRESS` | As strict: Sarama 1.22 returns that JoinGroup error to its caller, every other error still exits, and the output and timeout are the same |
| The fault run's P5 check | As strict as substitutes permit. The rule is the same for any two brokers on the topic with six replicas, and for the default settings when five cannot write. With two to four brokers out, clients cannot tell which disks hold a record; the simulator checks that |
| `e9c403e`: the churn waits for a topic ID that it has not deleted | As strict: every read is checked as before, and a broker that never describes the successor ends the run by its timeout |
| `6060675`: admin clients are renewed | As strict: the same comparison, on more responses |
| The order check starts after all brokers are up | As strict for handovers, which begin later. Idempotent producers are still checked during start-up in the other scenarios |
| It exempts a batch that got `UNKNOWN_TOPIC_ID` or `UNKNOWN_TOPIC_OR_PARTITION` | **Weakened.** The comment named new topics, but the exemption applied at any time, also in a handover. It now ends with the producer's first acknowledgment in that partition. 1,000 seeds of `HANDOVERS` pass |
| It exempts librdkafka's batches in flight at a leader change | **Weaker, and necessary:** no broker can order two connections of that client. Its queued batches and the other clients are checked as before, and `guarantees.md` states it |
| `c8297ad5` prints violations when they occur | As strict: the counts and the verdict are unchanged |

## Sixth review, up to commit 7650b7f5

| Change | Verdict |
|---|---|
| The bench reports `EXPIRED_UNREAD` in place of some gaps | As strict: it is still a violation. The name needs the broker's log start and no skipped record that is known to be young |
| The order check no longer exempts batches that cross a graceful stop | Stricter |
| Simulated producers send nothing before the ApiVersions response | A change of the model, to what the stock clients do. The checks are the same |
| The mutation `leader-hint-period` is now caught by `FencingTest` | As strict: that test bounds the period from both sides |
| A replaced leader's own high watermark is also accepted after its topic's deletion | As narrow as before: it still needs a committed batch of a later epoch |
| `IsrProposalTest` gives a deletion 2 s instead of 1 s | Follows the product, which now waits 1.1 s for read leases. The assertions are the same |
| `SubstitutePolicyTest` expects a return delay of at most twice the setting | As strict: it follows the product, and each delay is bounded from both sides |
| `BrokerRecoveryIT` waits until the leader knows of both failures | As strict for its one exact error. It no longer covers the interval before that, in which a batch is appended but not acknowledged; `CommitRuleTest` and the fault run's P5 check do |
| The fault run replaces a consumer after [one deadlock of librdkafka](../bugs/librdkafka-deadlock.md#the-check) | Accepted by a model that had not written it: only both stacks of that cycle replace a client, at the same offsets |
| The fault run's `STALLED_CONSUMER` excludes an unavailable partition | Accepted by the same model: the check is about follower reads, and the outage is taken from the reference consumer alone |

## Seventh review, up to commit 4a07a08b

| Change | Verdict |
|---|---|
| The order check's exemption of an unknown topic ends at the first acknowledgment (`d8e257b1`) | Stricter. The exemption is now removed |
| `appliesCommitThatSucceedsAfterItsTimeout` commits before it fetches (`de1c3da7`) | As strict for its subject: the commit still succeeds only after its timeout. A fetch no longer waits for a commit that has failed, which no promise requires. `fetchWaitsForAnEarlierCommit` covers a pending one |
| `TestLog` measures the quorum's age in nanoseconds | As strict: it removes a rounding of up to 1 ms, and no assertion or limit changed with it |
| `SecurityControlTest` expects the credential's creation version | Stricter: the same comparison of all fields, with one more exact value |
| `RetryOrderTest` replaces the test of reversed retries in `AmbiguousBatchTest` | As strict: it requires the same order, of more batches. The old test awaited the later batch's answer before it sent the earlier one, and never repeated it |
| `IdempotenceTest` expects an expired producer's batch at its first attempt | As strict: the two refusals were the sign of the expiry, which is now asserted directly. `batchOfAnExpiredProducerDoesNotOvertakeItsPredecessor` covers the refusal |
| `FakePartition` consults the `RetryOrder` | As strict: the former rule applies without one. The fake repeats the leader's decision, so `ProduceTest` shows only that refusals are recorded, and `RetryOrderTest` the decision |
| The lagging log's test asserts the start offset instead of the size (`4a07a08b`) | Stricter: it fails when needed compaction waits for the budget. It tolerates 5 of 100 keys too few; two other tests of that class keep the exact lower bound |
| `RecoveryWaitIT` replaces the script of the restarted recovery wait | As strict: both allow 20 s with two serving replicas. It sets the former default of 10 s. It fails on 0.2.0 |
| `TombstoneRetentionIT` replaces the script of the early purge | As strict for that bug: on 0.2.0 the tombstone is gone after 7 of 20 s. If no read sees the value, the time counts from the broker's start, which is a few seconds more lenient. `CompactionTest` has the case without that race |

## Eighth review, from commit c4999c1d to 4de8c14c

Covers these four files only.

| Change | Verdict |
|---|---|
| `RetentionChecker` measures an uncompacted range by its committed batches (`5c8e5d42`) | As strict, by reading: the limit is the same, and so is the size of a whole segment. A partial one has its exact size in place of the replica's estimate, which can err in both directions |
| `PermanentLoss` unregisters a lost broker that reserves a topic name (`400a4604`) | **Weaker, and necessary** while that known issue is open: the scenario no longer shows it, and only the expected failure in `TopicRecreationTest` does. It acts only if that broker was a whole ISR of a deleted topic. It reassigns only partitions on all brokers, which were exempt from replacement and must now converge |
| `RetentionTest` raises the reserve in the test of a partial pass (`3ccea053`) | As strict: that keeps its segments at 45,000 bytes. It still fails when the fix of `d7dabfc0` is reverted |
| `RetentionTest` gains two tests of a backlog with tombstones (`f5c81592`) | Stricter. The passing test has the same set-up as the expected failure, so that one cannot hide a broken set-up |
| `EmptiedSegmentsIT` is new (`bc230c1b`) | Nothing was lost, but **its Java case does not reliably detect its bug.** With `skipKnownGaps` disabled, it passed in 36 s of the allowed 60 s, against 4 s, in one run each. Two tests of `FetchGapTest` fail deterministically for that change. The other clients' cases were not run, and do not bound the first offset from above |

## Checks that were relaxed after a failure

| Relaxation | State in 0.3.0 |
|---|---|
| The simulator accepted a replaced leader's own high watermark | Restored, also for [followers](../bugs/follower-reports-outdated-log-end.md) |
| It accepted a sequence error for an old retry whose original was deleted | Restored. No such error occurred in 500 seeds each of `TIME_RETENTION` and `RETENTION_CHANGES`. The case is rare, so that is weak evidence |
| Its order check exempted refusals for a new topic | Restored. 1,500 seeds of `HANDOVERS` pass |
| It exempts librdkafka's batches in flight at a leader change, and checks the order of retries only in `HANDOVERS`, after start-up | Stays. The first is inside the client. Other faults break connections, and [those retries are still reversed](../bugs/reversed-retries.md) |
| It injected undetectable rollbacks and WAL corruption only with an unlimited recovery wait | Restored: that wait is now the default. Runs with a configured timeout still omit them, since that setting accepts the loss |
| The fault run's `STALLED_CONSUMER` excuses an unavailable partition | Stays. The restarted wait is fixed, but a partition now waits without limit for a replica that may have the only copy |
| It replaces a deadlocked librdkafka consumer, and limits one producer's backlog | Stays. The deadlock and the renumbering are inside the client, and are known issues |
| Its order check without idempotence uses `retries=0`, and its P5 check omits two to four of six brokers being out | Stays. It breaks connections, and clients cannot tell which disks hold a record |
| `BrokerRecoveryIT` waits until the leader knows of both failures | Stays: before that, another retriable error is correct |
| The controller's fuzzer skipped heartbeats with unknown metadata | Restored with [the fix](../bugs/heartbeat-stops-controller.md) |
| KafkaJS sends one partition per call, and Sarama retries `COORDINATOR_LOAD_IN_PROGRESS` | Stays. The first loses records [on Kafka too](ambiguous-batches.md), and the second is a retriable error |
| Probe topics have two replicas | Stays: the loss of an only replica is outside the guarantees |
| CI skipped `RollingUpgradeIT` | Restored: `.ci/run` upgrades from both releases. The Dockerfile and the systemd unit are still never run |

## Failures of 0.2.0's runs that were left unexplained

| Failure | State |
|---|---|
| One history had uncommitted offsets for 120 s after a power loss | Explained: the generator did not repeat a commit. Fixed in `d5e82754` |
| `OFFSET_CONFLICT` and `LOST_COMMIT` at offset 0 in the fleet | Explained by a controller's log line: the generator outlived its cluster |
| 332 unnamed violations of one fleet shard | Unexplained. Consumers that retention overtook are likely, but the shard was ended before it named them |
| Stalls after a kill on 60 brokers were not hidden | Unexplained. One later run hid them |
| A poller got no log start for 500 s | Unexplained. Stale epochs in librdkafka account for 25 s |
| A consumer that hung, two stalls of 60 s, and 90 violations of the churn | Attributed by inference only, to the client's deadlock and to a stale topic ID. No evidence was added |
| Episodes of high latency without a fault | Unexplained. The [background budget](../bugs/background-budget-ignores-long-burst.md) may have caused those beside background work |
| `mvn verify` on 2 cores was not repeated, and the mutations' baseline timed out | Explained: a broken link in the docs, and busy cores |

## What these checks leave untested

| Harness | Omits |
|---|---|
| Simulator | Ratis, sockets, TLS, SASL, ACLs, quotas, `acks=0`, the admin APIs, delivery timeouts, data races, forced elections and lost metadata. Many mutations pass it or were not run against it; a unit test catches those |
| Fuzzers and models | TLS, the Raft log's files, and tail join with four brokers |
| `tools/fault-run` | Real device stalls and I/O errors, torn blocks, WAL and checkpoint corruption, forced elections, several wrong clocks, TLS, several directories, and over 12,000 messages/s |
| Fleet and latency runs | The read-back of the logs |
| librdkafka's suite | Every release after 0.1.0 |

## Listings, controller histories and late requests

Testers (models) who did not write these changes read them.

- `MemberHistoryTest` is as strict. `MembershipApisTest` no longer requires a listing to succeed immediately after a move; `ListingCoverageTest` requires it after 2.1 s.
- `WireClient` is slightly less strict: it uses `ConnectionIdleTime`, so only `ConnectionIdleTimeTest` checks that class independently.
- Not reviewed: the required probe `range_repaired` became `range_fetched` at the same code location, and `largeBatchOfAHigherLevelDoesNotGrow` is [expected to fail](../bugs/compaction-inflates-batches.md).

## Listings from the coordinators

Testers (models) who did not write these changes read them. They found the changed tests of late requests, revoked sessions, cold reads and large batches as strict or stricter.

- `ListingCoverageTest` requires a complete listing where it required `NOT_COORDINATOR` after a move or an unfencing. The retry test of `MembershipApisTest` moved there. It is less strict in two cases: a fenced broker need not refuse, and the retry after a restart is checked only for Java.
- `ReplacedCoordinatorTest` also freezes the replaced broker's image, since a broker that knows its successor now lists successfully. That weakened its other cases, so only the listing's case does it now.
- `GroupCluster` stamps a request with the monotonic clock of the receiving broker instead of that of broker 0.

## Peer reads and first fetches

A model that did not write these changes read them.

- `DeferredHandoverTest.startStalledRead` also stalls the peers, since a read that they serve does not wait. Its assertions and limits are unchanged.
- `QuotaTest.reconnectingConsumersShareTheRateDuringTheDeficitOfOthers` expects half of the rate after the first burst, within the same 10%. The whole rate starved connected consumers.

## Emptied segments

The set-up of `EmptiedSegmentsIT` failed once on an idle machine. The first pass omitted the newest 500 segments, so a second one merged the emptied segments that the test needs.
It now waits for their write times before it enables compaction. Its assertions are unchanged. A model that did not write the change read it, and found it as strict.

## Recreated topics, relayed listings and gap batches

Testers (models) who did not write these changes read them, and did not run them.

- `ListingCoverageTest` blocks one more link in two failure cases, because a query can now be relayed. Their assertions are unchanged. `NewReplicaTest` and `MetadataStateTest` are stricter.
- `EntryBatchesTest` is slightly weaker: it only decodes the bytes of version 1, so it no longer shows that an earlier release reads new entries. `RollingUpgradeIT` has such readers.
- `RetentionTest.replayedRecordsDoNotDelaySizeRetention` requires the same log start 100 s earlier, and no longer requires the delay.
- The simulator's `RetentionChecker` is looser by the gap batches, like the rule that it checks. It measures them with the product's function, and does not bound them.
- `MembershipApisTest` fetches positions in a deleted topic with a consumer's request, so it no longer covers a fetch of all topics by clients other than Java.
- The changed tests of quotas, deferred handovers, demotion, log searches, repairs and ISR admission are as strict or stricter.
- Reviews found the rewritten `SocketBacklogTest` and the test of an unreachable leader's offset fetch weaker. The omitted assertions and the wire request were restored.

## Three restored checks

| Check | Change | Deliberate fault |
|---|---|---|
| `RetentionChecker` | It reads each compacted range, and sums the batches that have records with Kafka's parser. It uses neither the broker's size nor its gap test. It still does not bound the number of gap batches | `measureBytesWithoutGaps` counts a quarter of each batch: 1 of 200 seeds of `RETENTION_CHANGES` fails, and none did before. Without the fault, those and seeds 1 to 1,000 pass |
| `EntryBatchesTest` | It decodes new entries with the types of version 1, with and without the new components, and requires version 1's bytes from encoding them again | An entry with a new component gets another format version: only the new test of that class fails |
| `segment-header` | The mutation `segment-header-copy` removes only the check that `SegmentCopier` reaches. A read of a segment without an index depends on the same check | That mutation: `copierSkipsASegmentWithAForeignHeader` and `segmentWithAForeignHeaderAndNoIndexIsNotServed` each fail |

## Forced elections during a log search

`LogSearchTest.forcedElectionExcludesALogThatMissedADeletion` asserted [a loss of records](../bugs/forced-election-elects-prefix.md). `forcedElectionDuringADeletionDoesNotElectThePrefix`
has the same answers, and expects the longer log.

## Committed offsets in recovery answers

The field was [removed with its rule](../bugs/election-restores-discarded-records.md), as were `LogSearchTest.committedRecordsWinOverAnUnacknowledgedRecordOfAHigherEpoch`, the columns for it in
`highestLogWinsIfItsFurtherRecordsMayBeAcknowledged`, and its assertion in `RetainedLogTest`.

## Cluster time

A tester (a model) compared these with their predecessors by reading.

| Check | Verdict |
|---|---|
| `RetentionClockTest` | As strict, with the same tolerance. The step sequences are now rows of `clockStepsAroundARestartChangeNothing`, which also bound the expiry from above. The deleted tests of the clocks' vote have no rule left to test |
| `ClusterTimeTest` replaces `ClockStepTest` | Stricter: it compares every derived age with the true one every 100 ms |
| `OffsetsTest`, `ImpairmentTest` | As strict: the limits are unchanged, and the second names each clock |
| `FencingTest`, `BrokerStartupTest` | As strict for decisions, including an entry that changes nothing. They no longer bound the entries that only store the time |
| `RetentionChecker` | Only a comment changed |
| `TombstoneRetentionIT` | **Weaker than its script on a loaded machine.** If no read sees the value, the broker's start-up counts toward the 20 s, and one start-up took 12 s. The script, counting from the end of the start-up in that case, kept the tombstone for 35 of 40 s in 16 of 16 partitions |
| `EmptiedSegmentsIT` | It has the script's 5,000 segments and memory, but a longer timeout. The script, with paced writes, got records with its third fetch |
