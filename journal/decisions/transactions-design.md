# Transactions

Exactly-once applications could not run at all: one thread failure made Kafka Streams count 7,500 for 5,000 records. This record has the protocol and the coordinator.

A *participant* is a partition that a transaction writes; that of a group is its partition of the offsets topic. A *control batch* is Kafka's transaction marker. *V1* keeps the producer epoch between transactions, and *V2* (KIP-890) raises it.

## Protocol

The coordinator's state is in the offsets topic, so it inherits hot followers, snapshots and confirmed reads. A transactional producer ID has the top bits `011`, its coordinator's partition and 47 random bits, so a leader finds the coordinator from a batch header. Every transaction has a number, also in V1.

A leader holds a transaction's first batch until the coordinator grants it from memory. The batch and its registration then commit in parallel. [Release 0.5.0 removed these grants](transaction-grants.md). EndTxn responds when the decision commits, and the control batches follow.
Brokers hold a request until it can proceed, because each retriable error costs the client a backoff. Every replica derives a table of open transactions and an index of aborted ones from its log, and Fetch omits aborted batches itself.

`spec/transactions.pml` has a counterexample without each of these rules. Its first draft lacked the ordered delivery, and lost a committed write.

| Rule | Check `transactions-no-…` |
|---|---|
| AddPartitionsToTxn responds once earlier decisions are delivered to those participants | `addition-wait` |
| A V1 EndTxn needs a connection that is newer than the transaction's start, or has registered a participant | `connection-rule` |
| A batch waits while an older epoch's transaction is open | `batch-wait` |
| A batch, also a duplicate, is acknowledged only after its registration has committed | `registration-wait` |
| A participant gets decisions in number order, each after the previous acknowledgment | `decision-order` |
| A decision with an applied number appends nothing | `decision-number` |
| A decision waits while an older epoch's transaction is open | `decision-wait` |
| A decision is acknowledged once the log end at that moment is committed | `delivery-commit` |
| A leader queries the coordinator about each open transaction | `query` |
| A query registers an unlisted participant if its epoch is current and has ended no transaction | `late-registration` |
| *Orphaned* aborts only the queried transaction, in the same leader epoch | `reply-binding` |
| A request that has got a response starts no further write | `cancellation` |
| A partition appends only after its registration has committed | `grant-registration` |
| A participant's abort gets a number only if it lacks no decision, checks that its transaction is still open, and then names that number | `abort-delivery-check`, `abort-confirmation`, `abort-number` |
| The client's part: a V1 producer that abandons a batch raises its epoch. Otherwise that batch can join its next transaction | `client-bump` |

A grant must also be newer than the producer's last control batch. Removing that had no counterexample with one partition (126,106 states), so it has no check.
The model has one transactional ID. It omits InitProducerId retries, sequences, offsets, ID rotation, expiry, storage, lost ranges and forced elections.

## The coordinator

A write to the offsets topic can time out and still commit. So each entry names the producer ID and number on which it is based, and the replay ignores it on any other state.
A request is a function from the committed state to a step: respond, write, or wait for a delivery. It is evaluated again after each change, and never trusts the outcome that its write reports. A retry, a concurrent duplicate and a request after a failover thus take the same path.
Serializing the writes of each ID was the alternative. It would still need the validation after a timeout, and would make the registrations of one transaction wait for each other.

The first design differed in these points:

| First design | Built | Why |
|---|---|---|
| Producer IDs come from the controller's blocks | Random, and the store ignores an ID that it has | A timeout or EndTxn at the last epoch needs a new ID at once, also without a controller. A random ID also does not repeat after a loss of the log |
| A participant is stored with a metadata version, to tell a deleted topic from an unknown one | The coordinator awaits a lease, and then looks at its image | Nothing is stored, and versions can fall after an accepted loss of metadata |
| One entry retires all producer IDs after a forced election | Each ID stores the leader epoch that assigned it, and is retired before its next request | No state in which a partition is half retired needs a rule |
| An entry lists the delivered participants of each decision | It has the highest delivered number of each participant | The delivery is ordered, so the entry does not grow with the transaction rate |
| A V1 EndTxn needs an ApiVersions request after the start | It needs a connection accepted after the start | That is equivalent for a client that sends ApiVersions first. One that never does would reconnect forever |
| A stable fetch waits until no offset is pending | It waits for those pending at its arrival | Back-to-back transactions overlap, and would starve it |
| Pending offsets prevent a group's deletion | The deletion removes them, as any later write does | A deletion just after a commit would fail while the decision is in flight |
| Too many IDs get a retriable error | `POLICY_VIOLATION` | A Java client would retry for a minute and then report a timeout |
| ListTransactions reuses the coverage of group listings | Each broker lists the partitions that it leads, and fails while any has no leader | Simpler, and what Kafka does. A move between two brokers' responses can hide or repeat IDs |

InitProducerId and AddPartitionsToTxn are dropped if their connection has closed. An abandoned one would fence the epoch that its retry has received, or start a transaction that only the timeout ends.

A timeout uses the higher of two lower bounds of the age: the monotonic time since this replica applied the start, and the cluster time. The first survives an outage of the controllers, and the second a restart.

## What clients need

- Flink resumes a producer without initializing it, and so repeats the commit of a V2 transaction with EndTxn 4. The last decision is therefore matched whatever the version. It also takes epoch 0 to mean an unused ID, and asks for a timeout of one hour.
- Kafka Streams recovers from `PRODUCER_FENCED` but not from `INVALID_TXN_STATE`, so a commit after a timeout gets the former.
- A failed FindCoordinator costs librdkafka 500 ms, so a lookup waits for an election.
- The Java client uses V2 only if `transaction.version` is finalized at 2.

## Measurements

[Performance](../../docs/reference/performance.md#transactions) has the runs. Everything shared three cores, at a load average of 110 to 130 on 32 cores, so the times are far above those of a quiet machine. The warm-up of 3,500 transactions may favor Runflat.

| Target | Result, by the medians |
|---|---|
| Twice Kafka's back-to-back rate | 3.7 times with one producer, and 3.5 with 16. Brokers used 13 ms of CPU per serial transaction, against 84 |
| Half of Kafka's `read_committed` p99 | 26 ms against 70 |
| A pause of 0.5 s at a coordinator's crash | **Missed**: 0.53 s, with 0.47 to 0.59 over five runs. The election takes [266 to 602 ms](quorum-commit.md), and the client adds its backoff of 100 ms |

The first comparison used default backoffs. Kafka then took 261 ms per transaction in one run, against 12, which measures the client's sleeps and not the brokers. The benchmark now sets `retry.backoff.ms=1` for both systems, and `add.partitions.to.txn.retry.backoff.ms=1` for Kafka.

librdkafka's five transaction tests (0055, 0061, 0103, 0129, 0137) passed at the first attempt, and so did 0098. Its 0113 fails on `group.initial.rebalance.delay.ms=0`. That default stays, because a held JoinGroup costs 305 s if its coordinator falls silent.

The participant's rules are in [their own record](transaction-participant.md), and so is [storage](transaction-storage.md).
