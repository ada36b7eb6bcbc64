# Code structure

## Problem

The build enforced the order of modules, but nothing inside one. An analysis of the imports found four cycles between packages,
in `storage`, `metadata`, `kafka` and `bench`. Each came from one misplaced class. The root package of `controller` had 35
classes, from socket handling to placement.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Cycles between packages | Moved the four classes; `ModuleOrderTest` rejects a new cycle | |
| The controller's root package | Six new packages by concern. Many classes became public | One package keeps them hidden, but shows no direction: `TopicControl` may use `PartitionControl`, and not the reverse |
| Cycles between classes | Removed where a constant or a static function caused one | The others are an owner and its parts, such as `Leader` and its streams or `ShardLogStore` and its logs. An interface with one implementation for each would hide the callee and remove no coupling |
| The fake replicas of the group and protocol tests | One base class for reads, listeners and leader checks | One class: the group tests need several views of a log that lags, and the protocol tests need direct control of one replica |
| `StorageConfig.createTiny`, which only tests and the simulator call | It stays in the product | `testkit` cannot depend on `storage`, whose tests depend on it |

None of this was expected to change performance, and it was not measured.
