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
