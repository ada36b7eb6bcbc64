# Restoring a cluster from its bucket

## Problem

The bucket had records under topic IDs, but no names, settings, deletions or group offsets. It also has objects that are not part of the log:
those of discarded histories, those below the log start, and aborted batches, whose index only the replicas store.

## Decision

`remote restore` is a client. It reads the bucket through an interface without writes, and produces into a running cluster.

| Option | For | Against |
|---|---|---|
| **Copy the records** | No new state in a broker, and no change to the model. The source stays as it is, so a failed restore can be repeated. Single topics, any target size | Its time grows with the data, and offsets change |
| Adopt the old objects, as first designed | Minutes at any size, and the same offsets | The new cluster would collect the only copy, and its rules assume one metadata history. The index of aborts needs a scan of all objects anyway. Not built |
| Produce raw batches with gaps | The same offsets, no recompression | An API that sets offsets, which no client may have. Not built |

| Subject | Rule | Why not simpler |
|---|---|---|
| Catalog | Topics from three brokers, replicas' offsets from each broker, groups from each coordinator. A key has the version, size and checksum | With a fixed key, a timed-out PUT can replace a newer catalog |
| Deletions | The broker that forwards one exports the topics before it acknowledges | A periodic export restores deleted records after a destruction within its period. The price is a timeout in an outage |
| Objects | A listing, not the manifest | One missing footer hides other objects, and a listing also finds a second leader's copy |
| Forced elections | The forks of `DeletedPrefixes` judge each batch. An object whose uploader's epoch is newer than the catalog is reported and not read | "The highest epoch wins" restores discarded records if the winner has not uploaded yet |
| Transactions | A second cursor reads ahead to the control batch, and stops at a gap | The next control batch after a gap can commit a later transaction. Objects with transactions are read twice |
| Groups | A position becomes the count of restored records below it. Each acknowledgment is compared with that count | |
| A damaged catalog of topics | Refused | An earlier one would lack deletions |

## Wrong guess

The topics were first stored only when they differed from the exporter's last ones. With three exporters that sample different versions, a topic that is created and deleted
can stay in the newest catalog forever. Equal topics are now stored again after 10 s, which also gives the report a meaningful time.

## A tester's finds

The tester was a model.

| Symptom | Cause | Fix | Rejected |
|---|---|---|---|
| On SeaweedFS, the groups of offsets partitions 10, 20, 30 and 40 were not restored | The listing skipped child `1` with `start-after=10`, for which SeaweedFS also skips `10/` | A listing with a delimiter | Another artificial key, which depends on the store's order of directories |
| The target deleted 11,858 of 25,000 restored records | The copy used lz4 for a zstd topic, under the original `retention.bytes` | The source's codec, no size limit during the copy, and then one that covers the measured batches | The codec alone: levels and batch sizes differ too |
| After all brokers restarted with empty disks, 500 records without an upload were not listed | Their catalogs were replaced with a high watermark of 0 | A broker loads its last catalog, and keeps each entry until its replica has passed it | A catalog per disk, which misses an old snapshot. The maximum of each field, which mixes the histories of a forced election |
| A coordinator without access to the store left a commit that was 40 s out of date, unlisted | Only the topics had a time | Each broker's catalog has the time at which it last exported each partition that it leads. That costs one PUT per broker every 10 s | A time in each group catalog, which needs 50 |

## Checks

`PartitionCopyTest` compares 200 random logs with damaged and overlapping objects against a model. `RemoteRestoreIT` destroys every node.
The simulator runs the exporter, but neither a restore nor the wait of a deletion.

Two runs on SeaweedFS had idempotent and transactional producers, a killed and a wiped broker and a paused store, and lost every node just after a DeleteRecords.
The second also killed a broker and paused the store during the restore. Of 160,080 and 188,932 restored records, none was aborted, deleted, changed or out of order.
Each omitted one below the bucket's end was reported, and the group kept its position. They took 39 and 31 s on an overloaded machine, so no rate is known.
A third run restored a partition whose forced election had discarded 500 uploaded records.
