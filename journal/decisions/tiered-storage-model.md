# Tiered storage: the model and the corrected design

This is the protocol as `spec/tiering.pml` checks it. [The replicas](tiered-replicas.md) and [the objects](tiered-storage-objects.md) record how it was built, and where the code differs.

## Problem

Eviction and garbage collection delete the last copies of records, and deletion is where this code has lost data before. The first design was not model-checked.
It was also older than [deleted prefixes](deleted-prefixes.md), [cluster time](cluster-time.md) and [quorum commit](quorum-commit.md).

## Design

The leader uploads committed batches of one partition as immutable objects. Each footer lists earlier objects with their *valid end* offsets, and so is the manifest.
A replica stores only the *head*: the newest object, its valid end, the epoch and marker ID of its last batch, and a log start. Offsets below the head that a replica does not hold
are *remote*. The controller stores nothing per object, and no commit or election asks the store. Two leaders may create two branches of objects, and both are valid.

```
<prefix>/<clusterId>/<formationId>/
    <topicId>/<partition>/data/<endOffset>-<lastBatchEpoch>-<baseOffset>-<uploaderEpoch>-<objectId>
    deleted/<topicId>
```

| Step | Rule |
|---|---|
| Upload | From the higher of the head and the leader's own log start, up to the high watermark. Absent ranges are first fetched from peers. A retry repeats the key and the bytes. The leader reads the object back, and then adopts it like any other head |
| Adopt | A replica adopts a head from any peer, if it ends higher than its own, ends within its log, and matches its epoch history. One WAL entry stores the head and its log start |
| Evict | Only below the replica's own durable head |
| Tail join | Skipped offsets stop being absent once the replica's durable head covers them. It becomes complete without a copy |
| Serve a peer | A request for remote offsets returns the head, never `Missing` |
| Roll back | A truncation lowers the head's valid end in the same WAL entry. A replica that replaces its log drops its head |
| Store the log start | Before a collection, the leader stores its log start in `DeletedPrefixes`, as it does today for a client that waits |
| Collect | The leader lists `data/`, after a stored log start and also daily. It deletes an object if `DeletedPrefixes.findEndOffsetInLastEpoch` of its last batch's position is its end offset |
| Collect a discarded history | It deletes any other object only if it ends at or below the leader's stored log start, its uploader's epoch is at most the leader's, and every replica has durably truncated to this leader's history |
| Delete a topic | The controller adds a `RemoteTopicDeletion` record. A broker writes the tombstone `deleted/<topicId>` and reads it back. Only then is the record removed. Tombstones stay, and a daily sweep empties each topic prefix that has one |

**No rule depends on a timer.** A grace period before a DELETE only spares running reads a retry, and gives an operator time.

## Where the first design was wrong

| First design | Counterexample | Now |
|---|---|---|
| A head carries the *committed* log start | The leader expires a record and uploads from its own start. A replica with the committed start adopts the head, and counts as a copy of an offset that no object has (`NO_UPLOADER_START`) | It carries the uploader's log start. Whether clients see that start is still the committed log start's rule |
| Collect below a log start that has been committed for 10 minutes. After a forced election, a missing object that a `start/` marker covers raises the log start again | Only logs know a start from retention. A replica that missed it has deleted objects above its own start, and a forced election can choose it (`NO_METADATA_START`) | Collect only what the metadata has deleted, which every leader applies. A missing object above the log start is always damage |
| Delete every key that ends at or below the start, up to the collector's epoch | A forced winner deletes offset 0 of its history, and with it the object of the discarded offset 0. The replica that evicted that record cannot read it, although a second forced election may restore it and no request named it (`NO_REJOIN_WAIT`) | The key has the last batch's epoch. Discarded objects wait until no replica has their history |
| Collect only after a deletion or an expiry | A timed-out PUT is applied after the last collection of an idle partition (`NO_PERIODIC_COLLECTION`) | The daily listing also collects |
| Empty a deleted topic's prefix twice, a day apart, and then forget it | A paused uploader's PUT is applied after the second pass (`NO_PERIODIC_SWEEP`) | A permanent tombstone |

The markers are not in the model. By reading, they repair the second row only by treating a missing object as an instruction to delete, and in the third row that would silently delete the restored records.

Storing retention in the metadata [was rejected](deleted-prefixes.md#decision) at one entry per segment. Here it is one per collection, which follows 1 GiB of expiry or comes within 6 hours of any.
At 200,000 partitions and 5 GB/s, that is at most 14 entries a second (calculated). Without a controller, nothing new is collected.

One rule was stricter than needed: a head need not lie within the offsets that its adopter knows to be committed. It must lie within its log, which under quorum commit is a real condition even for an ISR member.

## Assertions

| Assertion | In every state |
|---|---|
| History | What a replica reads through its durable head is a record of its own log |
| Copy | Each record for which a replica counts as a copy is held, or readable through its durable head. That excludes absent records, those below its log start, and those that the metadata has deleted |
| Loss | With fewer than k disk faults, some replica can supply each acknowledged record that has not expired or been deleted. A forced election exempts those that its winner lacks |
| Garbage | Once all replicas have joined the leader and its log start is stored, its next listing selects every object that ends at or below that start. Once a topic's deletion record is gone, the next sweep selects all of its objects |

Garbage is checked as an invariant, not as a temporal property. Collection follows if listings recur, DELETEs eventually succeed, and each PUT is applied finitely often.
An unreferenced object above the log start stays until the start passes it.

All 12 searches of the corrected design are exhaustive and safe; [spec/README.md](../../spec/README.md#tiered-storage) has their bounds.

## Counterexamples

Each definition removes one rule, and its check is `tiering-` plus its name, as in `spec/run --full tiering-no-head-start`. A leads first. A deposed leader keeps running.
The sequences follow the traces that `pan -i` has shortened, in which the first violation can precede the visible harm.

| Definition | Sequence | Fails |
|---|---|---|
| `NO_COMMITTED_UPLOAD` | A uploads an uncommitted record and adopts the head. B is elected and reuses the offset. A truncates, and reads the old record there | History |
| `NO_UPLOAD_VERIFICATION` | A adopts the head of a PUT that was never applied, and evicts | Copy |
| `NO_UNIQUE_KEY` | Keys have only offsets. A and the forced winner B upload the same offset, and the later PUT replaces the other's object | Copy |
| `NO_HEAD_START` | B skips two records. A expires the first and uploads the second. B adopts the head and counts as complete from offset 0 | Copy |
| `NO_UPLOADER_START` | The same, with a head that carries the committed log start | Copy |
| `NO_HEAD_HISTORY_CHECK` | The forced winner B appends at offset 0, and adopts A's head for another record at that offset | History |
| `NO_HEAD_END_CHECK` | The forced winner B adopts a head beyond its log end, and then appends below that head | History |
| `NO_HIGHER_HEAD_CHECK` | A evicts two records, and then adopts B's head, which covers one | Copy |
| `NO_HEAD_ROLLBACK` | A rolls back to the forced winner's log, keeps its head, and copies another record below it | History |
| `NO_HEAD_RESET` | A's log start is above the divergence, so it replaces its log. It only lowers its head, whose objects begin above the new start, and evicts the copied record | Copy |
| `NO_DURABLE_EVICTION` | A evicts below a head that a power loss would forget | Copy |
| `NO_DURABLE_COMPLETION` | B counts as complete by such a head | Copy |
| `NO_REMOTE_RESPONSE` | B skips a record and is elected. A evicts it and replies `Missing`, so B finds no copy | Loss |
| `NO_METADATA_START` | B skips a record and adopts its head. A expires it in an epoch that B has not joined, and deletes the object | Copy |
| `NO_END_OFFSET_CHECK` | The log start is inside an object, which is deleted by its base offset | Copy |
| `NO_DELETION_BY_OFFSET` | B is elected, and deletes an object that its manifest lacks. A adopts that object and evicts, and the DELETE is applied | Copy |
| `NO_REJOIN_WAIT` | The forced winner B deletes offset 0, and collects A's object of the discarded offset 0. A evicts it | Copy |
| `NO_COLLECTOR_EPOCH` | A stores a log start of 1. The forced winner B uploads a new offset 0 and evicts it. A lists and deletes that object | Copy |
| `NO_DISCARDED_COLLECTION` | No prefix covers an object of a discarded history, so it stays below the log start | Garbage |
| `NO_PERIODIC_COLLECTION` | A PUT is applied after the collection that the log start caused | Garbage |
| `NO_TOPIC_ID` | The sweep of a deleted topic deletes an object of its successor | Copy |
| `NO_TOPIC_TOMBSTONE` | The sweep deletes the topics that its metadata image lacks, and that image predates the recreation | Copy |
| `NO_TOMBSTONE_VERIFICATION` | The deletion record is removed, and the tombstone's PUT is never applied | Garbage |
| `NO_PERIODIC_SWEEP` | A PUT is applied after the last sweep | Garbage |

## A limit that remains

A replica rolls back after a forced election, the leader collects the discarded objects, and that replica's old disk is restored. It then lacks the discarded records that it had evicted.
If a second forced election chooses it, they must become a [lost range](../../docs/operations/corruption.md#lost-ranges), and must not raise the log start.
The Copy assertion exempts the records that only the old disk has, and `NO_OLD_DISK_EXEMPTION` shows the sequence. Likewise, a quarantined log's head is readable only until the log start passes its objects.

Since [the import](upload-import.md), an election discards uploads only if the store was not listed, or if an operator chooses a discarded log. So this sequence now needs such a choice.
Never collecting a discarded history would close it. That was rejected: deleted and expired records would stay in the bucket until the topic is deleted, which breaks the Garbage assertion.

## Not modelled

| Subject | What the implementation needs, by reading |
|---|---|
| Unsynced appends, and the [WAL bypass](../../docs/concepts/slow-disks.md#wal-bypass) | Only a head can be unsynced here. A leader can upload batches that its own disk lacks, so the head's WAL entry must follow theirs, or the bypass's skip. Otherwise a restart yields the state of `NO_HEAD_END_CHECK` |
| The ISR, reassignments and substitutes | Any replica with all commits can be elected here, and k is the replica count less one. "Every replica" must include substitutes and the targets of a reassignment |
| Positions and forks | Histories are sets of records. `DeletedPrefixes` needs a test against them for keys, and so does a fork that is missing |
| Lost metadata, restore from the bucket, cloned clusters, a wrong bucket | Lost metadata can forget a stored log start and reuse epochs, so the collection rules do not cover it. Extend the model before collection may continue after an accepted loss. A restore needs the log start in the bucket, which the `start/` markers provided |
| Time | A manifest entry's commit time must be a cluster time. Footers are immutable, so the restamping after a new timeline has to be stored in the head |
| The manifest's levels, and size retention | The manifest is a linked list here, and any committed record may expire. Counting bytes twice, or with a lowered valid end, would expire too much |
| A collector that lists after its replica has become a follower | Here it lists as a leader, possibly deposed, and only its DELETEs are later |
| Corrupt or missing objects, stale listings, lost ranges, repair | The store loses nothing by itself |
| Reads in progress, producers' searches, compaction, transactions, several partitions | A store error must be retriable, and never count as "not found". Compacted topics cannot be tiered. With transactions, uploads must stop at the last stable offset |

## Wrong guesses

- The first model let an ordinary election choose any replica after a forced one, and lost a record with three leaders, without any upload. The controller [does not](../../docs/internals/controller.md#recovery-election): no other replica is intact until it has rejoined the ISR.
- `NO_METADATA_START` first failed by the Garbage assertion, which proved nothing about a loss. That check and `NO_TOPIC_TOMBSTONE` now omit that assertion.
- A forced election with an old or empty disk and two objects did not finish within 34 million states and 3.8 GB. The checks have an old disk with either two objects or a forced election.
