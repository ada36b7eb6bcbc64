# Tiered storage: objects, readers and collection

The store's side of [the model's protocol](tiered-storage-model.md). [The manual](../../docs/concepts/tiered-storage.md) has the figures.

## Problem

Thirty days of a large fleet are about a billion objects, which neither the controller nor a replica's heap can list. The store can return wrong bytes,
apply a timed-out write minutes later, or be another bucket than the peers'. A GET takes 30 ms, and a consumer asks for 1 MiB at a time.

## Decisions

| Subject | Choice | Rejected |
|---|---|---|
| Integrity | The head has its footer's checksum, and a footer those of its chunks and of the earlier footers, all salted with the object's ID. A reader needs no epoch history | Checking each batch's epoch against the replica's history, as first designed. It would add nothing, and keep the decoder on the shard |
| Manifest | A footer has up to 63 links per level. The 64th replaces them, and its own footer lists them. Any such grouping is valid, so dropped prefixes and rollbacks need no counter | A sequence number per object |
| Lookup by time | Each link bounds the timestamps of its own objects, and one best-first search serves both queries | A running maximum. One future timestamp, even a deleted one, would make every later lookup a scan |
| Verification | The whole object is read back and compared | `Content-MD5` as well. It costs another hash, and TLS or the signed payload hash already covers a repeated PUT |
| Aborted transactions | Not in the footer. Each replica keeps its index down to the log start. The objects have the control batches, and the footer has a version | A second copy that no reader would use |
| Read cache | Chunks by offset, per log, dropped when the head's epoch marker changes | Chunks by object, found through the footers on each read. With more readers than cached footers, a seek could lose its first footer before it had its last |
| Read-ahead | One window per log, which grows by four chunks per consumed chunk. It takes an equal share of three quarters of the memory, and never waits for any | A window per connection, which the storage layer does not know |
| Wrong store | A broker stores an object with a random name, and the first name that reaches the controller identifies the store. Each upload and sweep reads it first | Comparing the brokers' URLs, which misses an unshared directory. The identity also tells the controller whether a topic may be tiered, so registrations did not change |
| Storing the log start | When the expired offsets reach an eighth of the retained ones, or after 6 hours | After 1 GiB, which needs the size of objects that are no longer listed |
| Credentials | One file, read for each request | The SDK's providers and profiles, several of which contact a metadata address |

A damaged footer must not stop uploads, or one deleted object would fill the disks. The next object then links to the old head as a whole, which works again once that object is restored.
At first, a missing object that stood for a group hid the whole group, 4,096 objects at the second level. Such a link now also names the object before it, whose footer lists the rest.
The head has no such second entry. The keys and each object's header would suffice to find the others by a listing.

Not built: hedged GETs, and pacing the decoders by the background budget. [The restore](tiered-restore.md) has its own record.

## What the checks showed

| Rule removed | Unit test | Failed simulator seeds, of 40 |
|---|---|---|
| Collection by the end offset | Fails | 10 |
| Reading an upload back | Fails | 4 |
| Waiting until every replica has joined | Fails | 0 |
| The periodic listing | Fails | 0 |

The last two need a late PUT or a second forced election at one moment, so the model and the scripted tests cover them.

Two runs of `bench run --brokers 4 --random-faults` on SeaweedFS, with a replay and with transactions and topic churn or `retention.bytes`, had no violation. Jazzer ran 3 million objects without a finding.

## Upload CPU

Of 59 to 72 broker CPU seconds in 63 s of the manual's load, the requests took 3.8, the encoding and comparison 0.9, and the segment reads 0.9: 10 to 13% on top of the rest without the compiler.
Compiling the SDK took another 3 to 5.5 s, because the first uploads fell into the measured period. The requests are the part to reduce.

## Wrong guesses

- The first tests of damage and outages expected a consumer to stop once the leader had evicted a segment. It got correct records, from the log's tail in memory. The tests now displace that, and wait for the followers' evictions too.
- Eight partitions replayed at only 60% of the local rate, which looked like too little read-ahead. But the GETs averaged 3.5 MB, and the broker used as much CPU as for a local replay.
  SeaweedFS used 7 to 7.6 CPU seconds per GB on the same three cores, against 2 to 3.3 for one partition. With MinIO the gap vanished.
- The first reader freed a consumed chunk at once under memory pressure, so each other reader at that offset loaded it again. It also located each GET from the head. The simulator found both.
