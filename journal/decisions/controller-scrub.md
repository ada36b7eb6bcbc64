# Checking a running controller's files

A running controller never reads its files, so damage could reach a majority before the next restart, and a single controller then refused to start.

| Option | Result |
|---|---|
| Run the start-up scan and restart the member on damage | Not built. The scan takes a concurrent write for corruption and damage to the last entry for a torn write. A restart also turns a working member into an empty one |
| Write a snapshot on any damage | Not enough: Ratis never purges the open segment |
| Compare the committed entries with Ratis's cache, and overwrite differences | Chosen. The cache has the whole log, and a committed entry never changes, so the check needs no lock |

Reads use direct I/O, because the page cache would hide the damage until the host restarts. A damaged snapshot or a missing segment causes a new snapshot; the term file and the identity are replaced. The quorum tests scrub every 300 ms, so that the check overlaps their elections and purges.

Ratis may still fail when it renames or purges a missing segment. The process then exits, and starts from the new snapshot.
