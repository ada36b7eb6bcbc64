# Retries older than the last five batches

## Problem

At 1.5 M messages/s on 60 brokers, two directories were degraded for 12 s and their leaderships moved. Afterwards a few
partitions of 5 of the 30 producers took no writes for 120 s, until their oldest batches expired. The producers had retried
one batch once a second.

The Java producer limits requests in flight per connection, not per partition. While batches wait for the old leader's answer,
it learns the new leader and sends later batches there. If the first ones were replicated, the later ones are in sequence and are
accepted. The retry of the first is then older than the five batches that a partition remembers. It got
`OUT_OF_ORDER_SEQUENCE_NUMBER`, which the producer retries until `delivery.timeout.ms` with everything else queued behind it.
The simulator's producer has a window of five per partition, so it could not find this.

This reproduces it on three brokers. Before the change 2,021 sends got no answer; after it, the run passes:

```sh
bin/runflat bench run --rate 3000 --partitions 12 --groups 1 --warm-up 4s --duration 16s --timeout 15s \
  --producer-property request.timeout.ms=4000 --producer-property metadata.max.age.ms=500 \
  --producer-property linger.ms=0 --fault pause,node=1,at=2s,for=7s
```

## Options

| Option | Result |
|---|---|
| Remember more batches | No number suffices: the producer sends for as long as the old leader is silent |
| Search the log for the batch | Gives the offset, but a produce request would wait for cold reads |
| Answer `DUPLICATE_SEQUENCE_NUMBER` | Chosen. The Java producer completes the batch without an offset |

That answer is a success, so it must be certain. A lower sequence alone is not proof: an expired producer may continue at any
sequence. Each row therefore counts the sequences that were appended without a gap, in 32 unused bits of its state word, up to
half of the sequence space. The answer waits until the log end is committed.

This was later replaced: a sequence within the run does not prove that the content is the same. See [Append admission](append-admission.md).
