# Fuzzing and mutations

## Problem

All tests and simulator seeds passed, which says little until the checks are shown to fail when a rule is missing. And the
parsers had seen only input from our own encoders, or random damage that a checksum stops at once.

## How the fuzz targets run

| Option | Result |
|---|---|
| Jazzer's `@FuzzTest` | Not tried. It would put Jazzer into every build, and its agent into the JVM that the other tests share. |
| Static methods for Jazzer's command line | Each target would repeat the seed and replay code. |
| A base class that JUnit runs, and one driver for Jazzer | Chosen. The default build has no Jazzer, and each target replays in 0.1 to 3 s. |

The stateful targets build a new simulated cluster or disk for every input, so a failing input reproduces alone. That
limits them to about 100 to 500 inputs per second for a cluster and 3,000 for a directory.

The directory target does not generate files. An input is a list of edits to one valid directory, and each seed rewrites a
block with its own bytes, which puts the real structure into the corpus. Checksums are corrected after the edit.

## What it found

| Finding | Reachable by | Found by | Fix |
|---|---|---|---|
| A raw Snappy block of 6 bytes declares 62 MiB, below the limit of 64 MiB, and the library allocates it | Any producer | `HostileClientIT` | A block may declare at most 22 times its length |
| Four CreateTopics requests of 65,535 topics exhaust a heap of 128 MiB. Each request was bounded, their sum was not | Any client | `HostileClientIT` | Large requests in progress share an eighth of the heap |
| A repair response under 8 bytes halts the broker | A faulty peer | `FollowerFuzzTest`, input 12 | Malformed: closes the connection |
| A snapshot with wrong counts or producer state halts the follower (9 stack traces in 45 s) | A faulty peer | `FollowerFuzzTest` | Decoded into temporary tables first |
| A WAL entry or checkpointed batch declares more than the heap | A wrong file with a correct checksum | `DataDirectoryFuzzTest` | The buffer grows with the data; the batch is checked |
| A segment's index interval or end position, or the WAL cursor, halts the broker after the directory has opened | The same | `DataDirectoryFuzzTest` | Refused at open; the index is bounded by its file |
| A wrong end index of the shared WAL files makes recovery probe file names for over 30 s | The same | `DataDirectoryFuzzTest`, input 11 after that format was added | The range is bounded |

The two that a client can trigger were not found by Jazzer: one input of 4 KiB on a heap of 256 MiB shows neither. They need
concurrency and a small heap, and came from reading where a declared size becomes an allocation.

Two reports were the targets' fault. A subscription in another follower's name displaces that follower, as the protocol
intends. And a heartbeat that claims newer metadata makes the controller stop serving. That is the
defence against controllers restored from old disks, so the target now skips such heartbeats. It does mean that one wrong
broker can stop all control decisions.

Still unbounded: a real Snappy block is decompressed whole, so each decompression thread can hold 22 times
`max.message.bytes` (at most 64 MiB). Produce and Fetch were at first exempt from the shared heap limit, because closing their
connections would hurt ordinary clients with thousands of partitions. They now wait instead
([library-assumptions.md](library-assumptions.md)).

## Mutations

A general mutation tool would flip thousands of conditions and say little about the protocol, so the list is written per
safety rule. Only the mutated file is compiled, and the simulator stops at the first failing seed.

In the first run, with 200 seeds, three of 36 mutations passed every named test, and the simulator found 17 of 34.

- **The leader's own marker.** The first new test, which stalled the new leader's disk, also passed: without a completion the
  mutated line never runs. It matters only when a write of the earlier epoch completes after the election and before the
  marker.
- **The subscription's leader epoch** matters only when the same broker leads again and has not yet applied that.
- **A heartbeat's broker epoch** had no test.

The run without a mutation failed too. `CrashModelTest` asserts that rare branches ran, and with 40 seeds one of them ran only
in another test class of the same JVM. Alone it would have "caught" every mutation. It now runs 100 seeds.

The simulator missed every single epoch check of a proposal except the partition epoch: a delayed request is stale in
several epochs at once, so each check hid the absence of the others. It now sends variants with exactly one stale field, and
recovery answers from the previous epoch. It also missed the witness and the lowering of the durable position, whose absence
loses data only with a second fault. Both are now checked directly. The next run found these six at seeds 2 to 27, except
the recovery fence at seed 251. The moved schedules also exposed a bug of the simulator itself: a broker that was already
shutting down at the end of a run restarted.

## Mutations that later fixes masked

A run of all 205 mutations on `8efd3160`, without simulator seeds, left three undetected. In each case a newer rule also protected the test's scenario.

| Mutation | Masked by | Change |
|---|---|---|
| `recovery-whole-slot` | The unlimited recovery wait | A new test configures the timeout |
| `clock-lower-bound` | Presumably `isRetainedBeforeStep`, which takes the wrong clock for a step; not traced | A new test checks the cutoff itself |
| `segment-header` | A second call of the header check, for each index interval | The mutation now removes the check everywhere |

A model that did not write the change found the last one less strict: no test detected the removal of only the call that `SegmentCopier` reaches. `segment-header-copy` now covers it.
