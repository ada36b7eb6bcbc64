# A copy that lacks batches retains their shared files

**Problem.** Garbage collection and the sort published a copy without the batches that they could not read, and then deleted the shared files. That [lost intact data](../bugs/unreadable-shared-file-is-deleted.md), and [undid a restore](../bugs/restored-shared-file-is-deleted.md).

**Rule.** A shared file is deleted only once every batch that a segment still needs from it was verified and copied.

| Option | Result, by reasoning |
|---|---|
| Abort the copy | Files are deleted in order, so one lost batch stops all collection until retention, and freeing space waits for a repair |
| Move the file to the quarantine | Reads do not look there, and it is released on the peers' flags |
| Patch the copy in place | Rewrites blocks that hold the only copy of other batches |
| Publish the copy, and retain only the files of the missing batches | Chosen |

An empty file, `SEGMENT.needs-FIRST-LAST`, is durable before the copy is. The deletion in index order skips that range. Unreadable references are bounded by their readable neighbours, or by the segment's span.

Once the segment's extents have no known damage, and a WAL barrier has made that durable, the files are released: at once if repairs replaced the missing offsets, and otherwise after a new copy of those extents.
A new copy reads the previous one, whose shared files may be gone, so it is published only if it lacks nothing.

**Limit.** Copies that 0.4.0 published have no marker. They get one when a read finds a batch only in its shared file.
