# Version 5

## Problem

The fixes of 0.5.0 need new state: producer rows on the disk, a follower's report of its space, the preparation of a handover, and more in a transaction's entries. They were written side by side.

## Decisions

- The cluster, the protocol and the formats all rose to 5 in one commit before any fix, and each fix gates on its own named constant, as in [version 4](version-4.md). Adding the number with the first fix that needed it would have made the others wait for that one.
- An appended nullable component needs no gate, so the catalog's and the ACL request's new fields have none.
- A rolling upgrade from 0.3.0 still works. Requiring 0.4.0 first would delete the code for version 3, but two of the bugs fixed here occur only at that version, and its users would have to pass through the release that has them. The upgrade tests now run from both.
- The version rises straight to 5 once every node supports it. A cluster at 3 with nodes of 0.4.0 and 0.5.0 can stay at 3 until then.

## A rule that two bugs taught

A controller of a new release decides for brokers of the old one. [A rebalance](../bugs/ops-2-rebalance-drops-replicas-before-version-4.md) and [a substitute](../bugs/single-rack-writes-during-upgrade.md) were each safe only together with a record or a leader's rule of the new version. Gating the record is not enough: the decision that relies on it needs the gate.

## What the fixes cost the main job

`b8e30c31` (0.4.0) and `93ea1873` alternated on an idle 32-core AMD EPYC virtual machine, without a violation. Each cell has three runs.

```sh
bin/runflat bench run --rate 25000 --partitions 300 --cpus 0-31 --skip-read-back --warm-up 25s --duration 12s --fault stall,node=1,at=5s,for=2s
```

| | 0.4.0 | With the fixes |
|---|---|---|
| Broker CPU, µs/message | 86, 75, 82 | 86, 78, 81 |
| p99 of the led partitions in the stall, ms | 14, 12, 14 | 15, 13, 13 |
| The same in the second after it | 11, 13, 11 | **24**, 13, **24** |

The accounting of memory shows no cost here. The recovery was worse in two of three runs, which is not traced.
