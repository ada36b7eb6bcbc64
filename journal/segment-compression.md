# Compressing segments

## Problem

Keyed traffic has one or two records per batch, so client compression leaves most of the redundancy: 221 MB of JSON telemetry became 77 MB.

## Design

- A block is a third kind of record in a segment, beside batches and references, so plain and compressed data mix in one file and the index is unchanged.
- A block has one leader epoch and unsalted checksums. That lets a peer check it against its epoch history and store it without decompressing it.
- The block size is the index interval, 128 KiB. Blocks end before they would exceed it, so eight fill a read-ahead of 1 MiB.
- With many readers the read-ahead falls below one block. Caching the whole block would evict other readers' windows, so a read may stop inside a
  block, and the next one decompresses it again.
- The file read and its cost in the background budget are scaled by the segment's compression ratio.
- Batches are always gathered before the compressibility test. Testing each run in place would save the copy, but the copy and the test together cost
  only 0.19 to 0.25 µs of CPU per KiB of hexadecimal payload (a loop over 64 MiB, on a busy machine), against about 48 µs per message.

## Numbers

One broker, 100 partitions, 207,550 records of 1,000 bytes, single runs. The client-zstd column is the size of the batches, which Kafka stores unchanged; Kafka was not run.

| Payload | Batches | Client zstd | Segment files | Client zstd, segment files |
|---|---|---|---|---|
| JSON | 221.3 MB | 77.4 MB | 32.9 MB | 76.4 MB |
| Binary | 221.5 MB | 110.3 MB | 100.5 MB | 110.4 MB |

## What went wrong

- My first test was the collision probability of 512 sampled bytes. Hexadecimal text passes it and would cost the full zstd time for a factor of two. The test now looks
  for repeated strings in a sample.
- Several tests corrupted a fixed file position or measured throttles with payloads of one repeated character. They now use random text. Even random payloads of 140 bytes
  compress by over an eighth, because of their batch headers.
