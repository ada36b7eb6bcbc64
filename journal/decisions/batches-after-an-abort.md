# Batches after an abort

## Problem

librdkafka keeps its epoch at an abort, and reuses the sequences of unacknowledged batches. If one of those is stored, the next transaction's second batch can be next in sequence.
Its success makes the client [commit without the first](../bugs/check-txn2-2-reused-sequence-commits-without-batch.md). The leader must tell it from a first batch that follows an acknowledged one.

## Options

Only the chosen option was built, so the others have no measurements.

| Option | Result |
|---|---|
| Check for the conflict before the registration | Misses a first batch that fails at another broker or in transit |
| Reject while an earlier batch stands rejected on the connection | Misses the same |
| Require a new epoch after each abort | The next transaction would fail too |
| Require three attempts after each abort | Safe, but each ordinary abort would cost the next transaction two backoffs |
| Require three attempts unless the connection has acknowledged the previous batch | Each election would cost every producer two backoffs |
| The same, unless that batch is committed | Chosen. librdkafka commits only after all acknowledgments |

The outcome is that of the previous batch, not of the last control batch: a transaction in between can commit without a batch in this partition.

The leader keeps the acknowledgments, one per producer, and drops those older than 60 s when it records another. The connection's `RejectionHistory` was the first idea, but its memory pool closes connections when it is exhausted,
whereas a forgotten acknowledgment costs only retries.

Java, kafka-python, franz-go and clients without a software name are exempt, because they retry the first batch and get the sequence error.

## Assumptions

- The third attempt on one connection is the oldest batch, as for [gaps](sequence-gaps.md).
- A client that sends its next transaction on a connection has read the earlier responses on it. librdkafka closes a connection at a request timeout, unless `socket.max.fails` is changed from 1.
  With another value, a rejection of the first batch on that connection still defers the second.
