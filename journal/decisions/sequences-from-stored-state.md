# Deciding sequences from stored state

## Problem

Three expected failures had one cause: the leader decided from attempt counts and from memory, where the stored state had the answer.

| History | Result in 0.3.0 |
|---|---|
| librdkafka sends a new producer's second batch three times ahead of its first | The second is stored, and the client reports the first as delivered |
| The Java producer retries a deleted batch that has left the last five, after a restart of all replicas | A sequence error, because `LastRetries` was only in memory |
| A forgotten producer retries a deleted batch, and then its retained successors | All are stored twice |

## An unknown producer's gap

The third attempt is now accepted only if `ProducerStateLoss` finds that the state can be lost. Otherwise the producer is new, and its gap is like any other.

| Cause of a loss | Stored evidence |
|---|---|
| Expiration | The ID is within `ExpiredProducers` |
| A recreated topic | `TopicCreation` has a predecessor, and the ID is below its `nextProducerId` |
| A forced election, or a log search | `forcedElectionEpoch` |
| The producer has outlived Kafka, another cluster, or lost metadata | The ID is 2^40 or more from `nextProducerId`. IDs start at random, and an accepted loss skips at least that many |
| A topic from before 0.3.0 | None was stored, so every producer may continue |

The first design had only the first two rows. Without the others, a running librdkafka producer would fail fatally after a forced election or a
switch of clusters, where it continued before.

| Rejected | Why |
|---|---|
| Always `UNKNOWN_PRODUCER_ID` | Fatal for a busy librdkafka producer after a recreation |
| Brokers discard their ID blocks at each recreation | A broker reserves 2,000 IDs, so producers that start soon after a recreation still count as older. Discarding needs a scan of all topics or a new field of the image, and two allocations per broker, and leaves the limit for older producers anyway |

A name is forgotten after 10,000 further deletions. A producer that still has sequences of it then gets a sequence error in its successor.

## A retry without its original

A batch is never appended if the row or the search shows later sequences of its epoch. The Java client gets `DUPLICATE_SEQUENCE_NUMBER` once the log
end is committed, and others get the sequence error. No row is created, so the failure of `1f812f60`, an outdated row, cannot occur.
`LastRetries`, its message and its sender are deleted. The price is the offset of such a retry.

The success is unverified, so it rests on two properties of the client, read in its `Sender`, `RecordAccumulator` and `TransactionManager`: it raises the
epoch whenever it renumbers, and it retries only its oldest batch, so a third attempt never overtakes one that it still retries. Whatever is stored still
overrides that trust: other content in the log, or another checksum in a remembered or inherited row, is a sequence error.

Wrong guesses and finds on the way:

- `reversesRetries` looked like the flag for "Java", but includes kafka-python. Version 2.3 advances its sequence only after a success, so it gives a
  failed batch's sequence to the next one. It also treats `DUPLICATE_SEQUENCE_NUMBER` as a failure.
- "Any later sequence in the log" is wrong after a wrap: compaction can keep a batch that is over 2^30 sequences old, which then compares as later. Only
  the producer's last batch counts, and only within 2^30 offsets of the expired range's end.
- A row that starts after an expiration does not cover earlier retries, and Java sends new batches behind a retry. Sequences before such a run are now searched too.
- A truncation could leave an empty row, which counted as a known producer and suppressed the search.
- The search also shows a later producer epoch, so an abandoned batch of a forgotten producer gets `INVALID_PRODUCER_EPOCH`.

`producers.pml` with `EXPIRY` checks the rules in 4,591,736 states, and fails without each of four of them.

## A crash that the new scenario found

The simulator had never expired a producer. `PRODUCER_EXPIRY` failed 2 of 240 seeds (1083 and 1087 on `07a587ca`) with an exception in `UndoLog`.
A checkpoint holds unflushed committed batches beside the rows, and decoding recorded them again, relying on the rows to cover them. For an expired producer
they created a row. If a skipped range followed, that row was outdated, and its undo records stayed until the next expiration removed the row under them.

Dropping committed undo records before each expiration passed both seeds, but kept the outdated row, which could let a retry be stored twice. Decoding now
records only the uncommitted batches. A first attempt assumed that an image has none, and its own format check failed.

In 320 seeds, the scenario never reached a retry without its original. Only unit tests, the model and `DeletedBatchRetryIT` cover that rule.

## Attempts to refute the protocol limits

| Limit | Attempt | Result |
|---|---|---|
| A reused sequence with equal records is acknowledged at the old offset | The two histories differ in ApiVersions. The clients that reuse sequences, franz-go and kafka-python, keep their timestamps in a retry, as do Java and librdkafka | **Refuted for these clients**: another base timestamp is a sequence error. It stands for KafkaJS, Sarama and unnamed clients, for equal timestamps, and after the original's removal, since a row has no timestamp |
| A gap is accepted at the third attempt after a possible loss of state | Reject retriably without end | The continuing producer fails each send at its delivery timeout, and librdkafka then renumbers |
| | Bound the first sequence | An overtaken batch can have any number of records, and a continuing producer any sequence |
| | `INVALID_PRODUCER_EPOCH` | Fails the batch, and librdkafka renumbers all partitions. The limit stands |
| A forgotten producer's retry is stored again if none of its batches from there on is left | Keep only ID, epoch and sequence, in 16 bytes instead of 128 | Moves the bound by a factor of eight. The number of producers is unbounded |
| | Reject a batch that is older than the expiration | Applications set timestamps, and a new batch can wait as long as a retry. The limit stands |
| A renumbered batch is stored twice | Match the first batches of a new epoch with the last five of the old one, by records and timestamps | librdkafka forms new batches when it renumbers. Equal records with equal timestamps are legal, so a match can drop a new record. A loss is worse than a duplicate |
| | Avoid permanent errors, after which librdkafka renumbers | An invalid batch would then block its partition until the delivery timeout, after which it renumbers too. The limit stands |
| A timed-out send is stored after later ones | Fence the old request | With idempotence, the next epoch does so. Without, nothing in a batch names its producer or its age, and the close of its connection can be delayed with it. The limit stands |

No real client has shown the reused sequence. franz-go was read and simulated, but not run: no source of Go modules was available. kafka-python was the
wrong guess for a substitute: after a delivery timeout it stored an equal record at a new offset on 0.3.0 too, and with `retries=1` its next send timed out there.

## Real clients

| Test | Without the rules | With them |
|---|---|---|
| `LibrdkafkaSequenceGapIT.firstBatchOfNewProducerSurvivesBeingOvertakenThreeTimes` | Both records are reported as delivered, and only the second is stored | Both are stored in order |
| `DeletedBatchRetryIT`, with a restart | The Java producer's send does not complete within 30 s | It succeeds without an offset |
| `DeletedBatchRetryIT`, with an expiration | The retry gets a new offset | The same success, and no second copy |

## Still open

A forgotten producer whose last batch is not found is rejected twice before it continues. `ExpiredProducers` is a range, so it cannot tell that producer
from a new one within the range, and accepting its first attempt would bring back the lost first batch.
