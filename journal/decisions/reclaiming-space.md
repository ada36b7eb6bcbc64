# Work that frees space waits for no append or backfill

**Problem.** Garbage collection, the quarantine and the balancer each waited for space that only they could free.

| Rule | Cost |
|---|---|
| One component sorts and collects garbage. A collection may use the reserve, and what it has written counts toward the copy reserve | Unpaced I/O beside live traffic while there is no spare space |
| A full directory deletes surplus WAL files | They are zero-filled again later |
| Two peers whose bytes were verified count in place of a backfill | Two more reads of the absent ranges |
| Full peers count as copies for a move | One copy fewer during a relocation |

## What failed or was rejected

- **Deleting all but two free WAL files in every full directory.** The pool recreated them from an outdated space check, so the directory alternated between healthy and full every 500 ms. It also gave the WAL's normal space to appends, which only postpones the same state. Now only files above the normal size go, unless there is no log.
- **Lowering the identity's file count first.** With no free block, the identity cannot be written. A renamed, empty file counts until it can.
- **Reading whole shared files for large batches.** That reads all garbage too, so they keep their individual reads.
- **Charging collections to the background budget.** It can fall to 8 MB/s, below the rate at which garbage arises. They are paced like flushes, but outside their queue, where a flush that waits for space would block them.
- **Uncharged uploads without spare space.** Not built: uploads already have a minimum rate, so this is no cycle.
- **Expiry by followers without space.** Not built. An incomplete leader can still stay below `retention.bytes` while its followers are full.

## A directory that opens late

A broker still registers once, with all directories. Letting one join later was designed but not built. The controller treats a failed directory as failed for the whole incarnation,
and a log search relies on that. The checks for a rolled-back disk, its formation and its metadata history also run only at registration.
A timeout instead would keep a slow disk offline after every restart, since its WAL never shrinks. So a graceful stop shortens the replay, and a crash can still delay the other directories.
