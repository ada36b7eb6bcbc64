# Three limits of old data are costs, not equal inputs

The upgrade work first listed these as protocol limits. A tester, which is a model, refuted each argument by reading. The first is [fixed](../bugs/markers-without-ids-hide-divergence.md); the others are known issues.

| Issue | Why the histories differ | Proposed fix |
|---|---|---|
| Two leaders of one epoch, with markers without IDs | Their records differ | After an accepted loss, compare the batch checksums of a shared epoch without an ID, and quarantine from the first mismatch. Compacted logs need a comparison by record |
| A block that was foreign before the rewrite | Two peers have the right block | Exchange digests per range before the rewrite. A replica that differs from two equal peers marks the range as corrupt. The limit stands for one replica |
| A broker that left the ISR under 0.1.0 or 0.2.0 | Every old WAL frame has a metadata version. A directory whose last one exceeds the version of the ISR change postdates every commit that counted that broker | Keep and report that version at the format change, and supersede the broker if all members of the last ISR exceed it |

The third was reproduced on real processes, in 2 of 2 runs: after a full-stop upgrade from 0.2.0 with one dead broker, 3 of 3 partitions stayed offline.
`partition force-election --all` restored every record.
