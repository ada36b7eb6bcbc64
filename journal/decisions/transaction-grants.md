# Transactions without grants

## Problem

A grant let a partition append before its registration had committed. A coordinator that failed in between left a successor that did not know the partition, so [a fenced batch could follow `initTransactions`](../bugs/fenced-producer-opens-transaction.md).

## Options

Only the last was built.

| Option | Result |
|---|---|
| A grant expires, and a new coordinator waits for that | Safety would depend on a timer |
| A new coordinator tells all brokers its epoch before it initializes a producer | One unreachable broker blocks every initialization |
| Grant only the partitions of the previous, stored decision, and let a successor fence those | No cost for back-to-back transactions. But an initialization would write control batches to partitions that no transaction has, and wait for them, and a stored decision could no longer be removed when it is delivered |
| Wait for the registration's commit | Chosen. It deletes the grants, the second request of each registration, and the wait between a batch's commit and its acknowledgment |

Queries, orphans and late registrations stay, for forced elections and for the grants of release 0.4.0. So the model keeps its grants in every check but `transactions-fencing`.

## Measurements

`bench operations --operations transactions-serial,transactions-concurrent`, alternately with the previous build, on 10 pinned cores of a shared 32-core machine and its shared disk. The host took 0.02 cores.

| Operation | With grants, s | Without, s | Brokers' CPU with and without, s |
|---|---|---|---|
| 300 transactions of one producer | 2.11, 1.89, 1.91 | 2.27, 2.13, 2.32 | 4.96, 4.40 |
| 3,200 transactions of 16 producers | 4.10, 3.79, 3.56 | 4.20, 4.24, 3.78 | 17.35, 16.98 |

The guess was 50% more time, since a transaction has three commits in a row instead of two. The medians rose by 19% and 11%. Kafka was not run again.
