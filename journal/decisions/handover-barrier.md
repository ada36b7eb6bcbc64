# A handover barrier whose timeouts only reject

**Problem.** Without idempotence, a former leader forwards batch x while its successor holds the client's later batch y. In 0.4.0, six waits ended by letting y pass, and x was still acknowledged.
The flush could also deadlock, scanned all connections, and needed memory that held batches took.

**Rule.** [The manual](../../docs/concepts/replication.md#order-without-idempotence) has it. Whoever stops waiting first makes sure that x is rejected: the leader by a fence, the former leader by the arrival time of its input.

## Options

| Option | Result |
|---|---|
| Delete forwarding, as in Kafka | Default librdkafka and kafka-python producers would be reordered by every rolling restart |
| Accept forwarded batches only until the first direct one | A model rejects in one ordinary handover, and reorders in repeated ones |
| Former leaders in the metadata, fences and readmissions in the log, and preparation in position reports | Safe in a first model. It changes the log, checkpoints, snapshots and metadata, and keeps the old barrier until the cluster version rises |
| **The successor asks its predecessor, and no answer fences everyone** | Chosen. Nothing is stored, and one barrier serves both protocol versions |

A logged fence tells a new leader whom to reject. It needs that only if it accepts by default. The price of rejecting by default is paid after a crash, where retries reorder anyway.
There is no readmission: a fenced or restarted broker rejects, as Kafka does, until it leads again. The leader of a deleted topic no longer forwards to its namesake.

The first design deleted the forwarded batch's validity, `DirectBatches` and the pause test. They stay: they only reject, and keep a batch from following its own retry.

## What the model and the runs refuted

`spec/forwarding.pml` was written after the code, and found six errors in it. All concern a broker that is re-elected, whose unread input may precede or follow the batches of the leaders in between.

| Wrong guess | Counterexample |
|---|---|
| Such input needs rejecting only once a flush arrives | The leader's flush of itself can time out |
| It is safe once its connection has passed the barrier | It is truncated, and appended again behind y |
| It orders its connection like any first batch | The client visits the other leader afterwards, and its next batch skips the flush |
| A broker that has never led has no earlier input | Its images may have skipped its election |
| The check can wait until the batch is forwarded | Another election resets it |
| Each election may judge unread input anew | With four moves, the second forgets the first's fence |

It is exhaustive and safe with three moves (1,225,270 states), four moves (10,278,549) and two clients (28,397,623). It omits a deposed leader's appends, and takes all connections of a fenced broker for old.
The code closes only those from before its resignation, its return to the ISR or a skipped epoch. Otherwise each batch of returning partitions would close them again.

With four moves per second and `retries=0`, real processes still reordered 19 and 7 records in 30 s. A trace showed a client that adopted a leader 400 ms after its replacement.
We inferred that its Metadata response had waited behind a held batch. Such a response is now built when its turn comes, and four runs had no reordering.

A preparation alone did not fix a quota's backlog, because the controller forces a handover after 300 ms. The leader now extends that time, for up to 20 s.

## Assumptions

- x reaches the former leader's socket within 100 ms of y, or that broker misses the flush.
- A client does not adopt a leader whose successor has applied its election, and does not go back.

The simulator exempts batches that violate these.

## Cost

- A handover takes one more round trip, and a scan of the input if the target has led before. Each election sends one query per partition.
- At four moves per second, Java producers with `retries=0` had 39 and 68 failed sends in 30 s, at about 600 sends per second. 0.4.0 stalled in that run.
- With a move every 2 s, no send failed or was reordered, also with one of three brokers on 0.4.0 (one run of 30 s each).
- After a crash, older former leaders reject instead of forwarding, and a re-elected one closes its producers' old connections once.
- Protocol version 5 adds three messages and a field, and cluster version 5 one proposal.
