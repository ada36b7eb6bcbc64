# A forced winner imports the uploaded records

## Problem

The store has committed records that no running replica has. A [forced election](../bugs/forced-election-discards-uploaded-records.md) discarded them.
The controller has no access to the store, and a fork must name the winner's exact log, because deletions and restores follow it.

## Decision

1. A tiered replica whose election has lasted 1 s lists its objects, and reports the end of the longest upload of the last history (`UploadedEndLookups`). Its log does not change.
2. A forced election forks at that position. Without it, only an operator's choice of a broker is elected.
3. A leader whose log ends below its fork skips to it and adopts the head, before its epoch marker (`UploadImport`). The rule depends only on the log and the metadata, so a crash repeats it.

All options were judged by reading.

| Option | Why not |
|---|---|
| Extend the log during the election | An ordinary election could choose it, and only a forced one tolerates lost producer state. A reply in flight would give the fork a lower base than the log has |
| Fork at the winner's own log, and correct the fork later | Until then a restore omits the objects, and a second election cannot tell which history they have |
| Fork at "all uploads" | A late PUT changes that position. A deletion would cover records that the winner never had |
| Let the restore ignore a fork at offset 0 | The source would still lose the records, and collect their objects once its reused offsets pass them |
| Adopt the head without reading batches | Footers list no transactions. Aborted records would be served as committed, and an upload can end inside a transaction |
| Append the batches as a follower does | It needs disk space, and cannot take compacted batches |

A damaged object must not keep the partition offline, because a partition with a leader cannot be forced again. After three failed reads its range is lost.
The transactions that are open at its start are aborted, as a restore omits them. An archived object is awaited.

## What failed

Followers never joined the winner: a subscription that precedes its leader was retried only with the next image.

## Checks

`tiering.pml` has `UPLOAD_IMPORT` for one forced election. It does not model a listing that precedes later uploads, or earlier forks; `UploadImportTest` has the latter.
Seeds 1 to 100 of the tiered `FORCED_ELECTIONS` pass.

## Limits

- The import keeps 8 chunks in flight. Its rate was not measured.
- A forced winner whose log ends in an absent range waits for the store even with `--broker`, because a crash during an import leaves the same state.
- `cluster status` shows an importing winner as the leader. Only its log says that it is reading.
- An election that ends a log search imports nothing, since the lost metadata had the forks.
- If the listed objects vanish before the import, the winner leads without them, and its fork is too high.
- A forced election of an empty offsets partition still replaces its catalog of groups.
