# Which metadata versions an operator can accept

## A second loss after a high first one

**Problem.** [The setting had a maximum](../bugs/highest-loss-version-blocks-second-recovery.md), and versions continue above the setting.

**Wrong guess.** The design blamed the producer IDs, which grew by 2^20 per version, and concluded that random IDs need no maximum. But a WAL frame stores 40 bits of version.
Without a limit, one high value would corrupt every stored stamp.

| Option | Result |
|---|---|
| A higher maximum, or wider stamps | The same defect at that value |
| A maximum relative to the surviving version | Fails for a backup from before the first acceptance |
| A maximum that grows with the wall clock | A wrong clock blocks the recovery |
| At most 10^9 above a version that the log or a broker has | Chosen. Every real version is acceptable, and about 1,000 acceptances fit |

A controller with a larger value leads without deciding, and logs why, until a broker reports a version that justifies it.

Producer IDs skip 2^40 and a random part of 1/256 of the remaining range, about 2^54. They still rise within one history, which a new random start would not ensure, and never overflow.
Two acceptances from one backup are no longer ordered, so their test now requires a distance of 2^32 between all pairs. With 10^9 IDs in use, two of them overlap with a probability near 10^-7.

## A broker that is older than the retained terms

**Problem.** The log retains 1,024 term IDs. An older broker was accepted by its version alone, even by restored controllers, and then deleted the logs that they lacked.

| Option | Result |
|---|---|
| Require `accepted.metadata.loss.version` | A full stop and a search of every partition, for a broker that was only down |
| Retain the terms of fenced brokers | Unbounded, and restored controllers lack exactly that broker's term |
| A broker setting with the version | Chosen. It covers one version, so a leftover value does not accept a later one. It never overrides a term that can be compared |

A running broker repeats the stamps of its start in every heartbeat, so the plain rule would have rejected every broker after 1,024 terms of uptime. It marks them as accepted once it has
received that version from a controller. A broker of 0.3.0 sends no such field, and keeps the old rule.
