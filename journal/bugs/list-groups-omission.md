# ListGroups omitted the groups of a restarted broker

**Found by** a tester, a model.

**How it showed.** A listing succeeded without the groups of a broker that was killed or restarted during it. Six Java admin clients got 6 incomplete results in 41,937 listings during four kills, a graceful restart and a pause.

**Cause.** The client merges one listing per broker. The successors answered before their election, and the client retried the failed broker until it returned. The new process knew of no resignation and the new connection of no first attempt, so it reported success. A broker also reported success while a partition had no leader, or its own replica was not open.

A second tester dropped the packets between the successor and the controller for 0.7 s and killed the coordinator. The successor's outdated image hid the gap.

**Fix.** A broker queries the coordinator of every partition before it answers, which also exposes an outdated image. `ListingCoverage`
[selects the partitions](../../docs/concepts/consumer-groups.md#listing-groups) whose groups the response includes. The selection follows the clients' sources:

| Client | A group in two responses |
|---|---|
| Java 4.4, Sarama, kafka-python 2.3, librdkafka from 2.14.2 | Appears once |
| KafkaJS 2.2.4, earlier librdkafka | Appears twice |

Java, confluent-kafka 2.14.0 and KafkaJS listed 200 groups in a loop during three graceful restarts, three kills, three pauses, a controller outage and a full restart.
The last run also counts kafka-python. Connection errors are not counted. Each row is one run.

| Build | Exact | With duplicates | Incomplete | Coordinator errors |
|---|---|---|---|---|
| Timers, 3 brokers | 3,253 | 0 | 0 | 14,084 |
| Fix, 3 brokers | 11,435 | 217 | 0 | 0 |
| Fix, 5 brokers | 12,499 | 148 | 0 | 0 |

**Failed attempt.** The first fix failed every listing for 2 s after a resignation and for 12 s after any unfencing. That broke programs that list after a start or during a rolling
restart, and missed the second case.

**Rejected.** If every broker listed all groups, two clients would always return duplicates. A retriable error only delays the omission, because the client keeps the other responses.

**Tests.** `ListingCoverageTest`.

**Cost.** Each broker sends one query per offsets partition for each batch of concurrent listings. The Java client receives each group once per replica. A broker that cannot reach a
coordinator fails after 5 s. Later fixes cover [a failed link](requests-2-one-link-blocks-listings.md) and [partial results](requests-5-offline-partition-empties-listing.md).

**Open.** A request does not say when its listing began or which brokers it includes. A connection's first request, long after a move, therefore looks like a new listing, and
including the moved groups would give those two clients duplicates in plain use. They also get duplicates if the former coordinator answers before a move and the new one after it.
`completesAListingWhoseFirstRequestArrivesLongAfterAMove` and `listsAGroupOnceDuringAMove` are expected to fail.
