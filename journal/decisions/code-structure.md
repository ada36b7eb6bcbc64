# Code structure

## Problem

The build enforced the order of modules, but nothing inside one. An analysis of the imports found four cycles between packages,
in `storage`, `metadata`, `kafka` and `bench`. Each came from one misplaced class. The root package of `controller` had 35
classes, from socket handling to placement.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Cycles between packages | Moved the four classes; `ModuleOrderTest` rejects a new cycle | |
| The controller's root package | Six new packages by concern. Many classes became public | One package keeps them hidden, but shows no direction: `TopicControl` may use `PartitionControl`, and not the reverse |
| Cycles between classes | Removed where a constant or a static function caused one | The others are an owner and its parts, such as `Leader` and its streams or `ShardLogStore` and its logs. An interface with one implementation for each would hide the callee and remove no coupling |
| The fake replicas of the group and protocol tests | One base class for reads, listeners and leader checks | One class: the group tests need several views of a log that lags, and the protocol tests need direct control of one replica |
| `StorageConfig.createTiny`, which only tests and the simulator call | It stays in the product | `testkit` cannot depend on `storage`, whose tests depend on it |

None of this was expected to change performance, and it was not measured.

## Second review, from commit fe0454a

A model that had written none of the changes compared them with the findings of the design review of fe0454a. It read the new comments, the
changed tests and the largest classes, and ran scans for cycles, duplicates and unused members. It did not read all new code.

### The earlier findings

| Finding | Now |
|---|---|
| One start offset for "deleted" and "not held"; fillers, placeholders and repair in place | Fixed. `ExtentMap` and one replacement serve repair, backfill and compaction. Placeholders remain for version 1, and 14 files name them |
| Shared WAL files cost much structure | Unchanged, and compressed blocks are a third kind of record in a segment |
| The Kafka front end and group membership were outside the simulator | Fixed. Ratis, sockets and security still are |
| Five admission stages that depended on each other | One decision in `AdmissionRules`. The package has about 1,100 lines, because forwarding and the search for stored batches are new. The 50 ms and 2 s heuristics remain, in `RejectionHistory` |
| Five limiters on a catch-up byte, and nine copies of rate arithmetic | One `BackgroundBudget` with metrics, and one `TokenBucket`. `HandoverPacer` remains |
| `bench` in the product; `replication` depended on Ratis's module | Fixed |
| Class cycles of 10 in `storage/log` and 9 in `replication/leader` | Both packages have none |
| Messages of failed checks without names | Fixed, and the linter checks their format strings |
| No mutation for `kafka` or `groups`; CI did not check that they apply | Fixed |
| Three history checkers and fault schedulers; the hand-written codec | Unchanged |
| "Refuse" instead of the usual "reject" | Unchanged: 449 to 52. Metric names and messages use it, so it stays |

### Changed in this review

| Problem | Change |
|---|---|
| `LogState` held the mutations and the stored form | `LogCodec` |
| `InFlightRequest` also waited for response memory | `ResponseAdmission`, which Produce and Fetch do not allocate |
| `TopicSetting` held the validators that `BrokerSetting` uses too | `SettingValidator` |
| "Session" without a qualifier | `ClusterSession` is `ClusterConnection`, and `SessionPartition` is `FetchSessionPartition`. The glossary lists the rest |
| "Fence" for a broker and for retries | The second went with `RetryFence`. Kafka's own error names remain |
| About 60 comments, messages and names with everyday words or an unclear subject | Reworded |
| `BlockWriter.padTo` had no caller | Deleted |

### Open after the review

| Problem | Why it stays |
|---|---|
| The period that doubles with each relapse is written in `HealthMonitor`, `ImpairmentHistory` and `ReplicaOutages`, and readmission has a fourth | Their windows and clocks differ, so one class would change behavior. For a slow broker the periods also add up |
| `ClientSoftware` selects behavior by client library: forwarding, early errors, deferred joins, metadata prompts and refusals during isolation | Each answers a measured client behavior. They are special cases beside the mechanisms, and a renamed or new library gets none |
| The class cycle in `kafka/network` grew from 4 to 8, and `replication/admission` has one of 4. Those in `kafka/fetch`, `groups/membership`, `replication/follower` and `storage` are unchanged | Each is an owner and its parts. `ClientConnection` (401 lines) is the one to split next: its parts use it to find each other |
| `LeaderSession` and `FollowerSession` are named after the other end | Their files were being changed for performance. `architecture.md` states the convention |
| `Rebalancer`, `WalBackedLog`, `Settings`, `LoadOptions` and the simulator's `HistoryChecker` have 356 to 377 lines | Each has one job: a state machine, an interface's implementation, or a list |
| `PartitionInfo` has 15 positional components, and it and four other records have a shorter constructor | A builder would be safer. The duplicate scan's only literal pairs of note in the product are these |
| `RepairService`, `RepairRequest` and `RangeRepairer` also serve backfill and readers | The names are too narrow |

The scan for duplicates found 248 pairs of six or more lines with a new side. 234 match only in shape, mostly options and constructors. The
literal ones in tests are fixtures of up to 20 lines.

## Third pass

| Open finding | Change |
|---|---|
| "Session" for replication connections, named after the other end | `ReplicationSender`, `ReplicationReceiver` and `ConnectionKind`. The word now has only Kafka's meaning |
| `Repair*` classes that also serve backfill and readers | `RangeService`, `RangeRequest`, `RangeResponse`, `RangeClient`, `RangePeers`, `RangeFetcher` |
| A cycle of 8 classes in `kafka/network` | None. `ClientConnection` holds the shared state, and `ConnectionHandler` reads and dispatches. `InFlightRequest` lost `Responder` and `QueuedResponse`. That adds two small objects per request; the cost was not measured |
| Cycles in `replication/admission` (4) and `groups/membership` (8) | At most 2 classes remain in each |
| Four copies of the period that doubles | `FlappingBackoff`. The limits stay with their owners. A directory's relapse window now starts at its recovery, not at the earliest time of it |
| Two users' test runs selected the same port | A reservation is a bound UDP socket, which needs no shared file |

Counting producer rows at each append added one field to `ShardResources`, and with it a cycle of 13 classes to `storage/log`. No test
noticed, so `ModuleOrderTest` now rejects class cycles in the three largest packages.

### An isolated broker and stock clients

The refusal at ApiVersions had run only against the simulator's models of the clients. Running stock clients through it found three faults.

| Client | Fault | Cause | Fix |
|---|---|---|---|
| librdkafka 2.14 consumer | 24 gaps of 5 to 48 s | Each `NOT_LEADER_OR_FOLLOWER` had a leader hint from the outdated image, naming the broker itself. The client's debug log shows it applying the hint every 500 ms and sending no Metadata request | No hint while isolated, and none that is not newer than the fetcher's epoch. The same run then had no gap above 3.5 s |
| KafkaJS 2.2.4 | A new client failed if its first bootstrap address was the isolated broker | It treats a closed Metadata request as fatal, and moves to the next address only after a socket error | Its ApiVersions request, the only one in version 2 among current clients, gets a TCP reset |
| KafkaJS 2.2.4 | A running producer of a topic with one partition failed after its five retries: 3 of 3 whose leader was isolated | It reconnects without ApiVersions, so the isolated broker was always its one open connection for Metadata | A Produce request closes a connection that has sent no software name. Then 0 of 3 failed. The client picks the next broker at random, so six bad picks in a row remain possible |

The librdkafka runs isolated one of three brokers six times, beside 12 producers and 12 consumers. The Java client and Sarama 1.22 needed no change, and kafka-python showed no fault.
The first version of the test missed the third fault, because a producer with several partitions usually has another open connection.

### Caveats that stay

| Caveat | Why the default stays |
|---|---|
| A recovery election waits only 10 s for the third replica | A loss needs an unnoticed rollback of one disk and the absence of another. Waiting without limit would keep every partition of a dead broker offline after a power loss |
| Retention is 3 days, against Kafka's 7 | Raising it would fill the disks of running clusters. The migration page states it |
| A failed rack gets no substitutes | See [substitutes](substitutes.md#racks) |

The sample files bound the unauthenticated metrics port to all interfaces, which showed topic names and group IDs. They now use loopback.

## Lines of Java

From 0.1.0 (fe0454a) to 0.2.0, by `git diff -M --numstat`, without `experiments`. Moved files count only their edits.

| Module | Product added | Removed | Tests added | Removed |
|---|---|---|---|---|
| `bench` | 1,598 | 465 | 13 | 13 |
| `cli` | 622 | 155 | 149 | 2 |
| `common` | 463 | 76 | 60 | 0 |
| `controller` | 2,164 | 169 | 1,366 | 43 |
| `controller-client` | 909 | 56 | 3 | 3 |
| `groups` | 316 | 81 | 164 | 5 |
| `integration-tests` | 0 | 0 | 2,178 | 289 |
| `kafka` | 4,627 | 1,210 | 1,328 | 261 |
| `local-cluster` | 205 | 89 | 28 | 7 |
| `metadata` | 642 | 79 | 5 | 3 |
| `replication` | 6,364 | 1,703 | 2,126 | 132 |
| `server` | 611 | 65 | 30 | 2 |
| `simulator` | 4,033 | 1,147 | 86 | 22 |
| `storage` | 6,747 | 2,322 | 1,975 | 275 |
| `testkit` | 92 | 8 | 0 | 0 |
| `tools` | 86 | 0 | 0 | 0 |
| `transport` | 183 | 38 | 40 | 1 |
| `workload` | 615 | 241 | 106 | 31 |
| All | 30,277 | 7,904 | 9,657 | 1,089 |
