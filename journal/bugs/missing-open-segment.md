# A controller kept appending to a deleted segment

Found by damaging each file of a running single controller, waiting for the scrub, creating topics, and restarting it. Flipped bytes, truncated segments and a deleted closed segment were repaired. After the deletion of the open segment, the scrub logged a repair, but the later topics were lost and the broker refused the controller.

The snapshot covered the entries so far. Ratis still held the deleted file and synced all later entries into it.

| Option | Result |
|---|---|
| Write the file again | Not built. Ratis keeps its descriptor of the deleted one |
| Roll the segment | Not built. Ratis renames the file, which fails |
| A snapshot after every entry | Not built. A follower acknowledges entries before it applies them |
| Write the snapshot, and restart the member before it delivers another entry | Chosen |

The restart loses the acknowledged entries that the member had not applied. The start-up gate treats that as an old disk, and a single controller has not acted on them.
