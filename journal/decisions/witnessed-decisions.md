# Witnessed decisions

## Problem

A decision commits on two of three controllers. One of them stops, the other returns on an old disk, and the brokers that applied the decision are down. The quorum continued without it. This was [listed as a protocol limit](../bugs/decision-only-on-stopped-nodes.md), because the starting nodes have the same bytes as after the loss of a rack.

The inputs are indeed equal, so no gate can tell them apart. But the first history can be prevented. The earlier entry rejected that, since no leader could then be elected while half of the brokers are down. It missed that the third controller is a witness too, so the brokers are needed only while a controller is down.

## Rule

A version takes effect once one controller more than a majority stores it, or half of the brokers do. A gate without all controllers needs more than half of the brokers. The two sets intersect.

`spec/quorum.pml` was written first. It is safe with 4 brokers and 2 versions (959,016 states), and asserts that intact disks still start without one controller and a minority of the brokers. Each of these variants has a counterexample:

| Variant | Failure |
|---|---|
| No wait, as in 0.3.0 | The known loss |
| A received version counts before it is synced | The witnesses forget it in the outage |
| The current brokers witness, instead of those before the entry | New brokers witness their own registration, and the old log asks none of them |
| The gate accepts half | Two halves do not intersect |
| An empty set of brokers witnesses everything | A log without brokers accepts any report. Closing the gate for such a log was tried first, and failed `QuorumStartupTest`, which restores one |
| The gate waits for all controllers | Safe, but the cluster does not start after an outage |

The gate's shortcut "all unfenced brokers" had to go for the same reason as the half: the fenced ones may have returned and been the witnesses.

## Options

| Option | Result |
|---|---|
| Only admin responses wait | Not built. A lost election or ISR change also hides acknowledged records |
| The gate waits for all brokers | Not built. A lost rack would block the start |
| Brokers witness once that a controller is absent | Not built. If that controller returns and another is lost, intact disks could not start |
| The controller withholds the entry, and brokers store only its number | Not built. A starting broker may not write before its registration, which is itself an entry, and a snapshot cannot be withheld |
| Brokers receive the entry and store its version, but apply it later | Chosen. The version is already in each WAL frame |

The tie at exactly half goes to the running cluster: two racks keep their failover, and only a controller's restart during that outage waits.

## Cost

- With a controller down and most brokers down or unable to write, no decision takes effect. Before, the remaining brokers got leaderships.
- With a controller down or slow, a decision waits for a WAL frame and a heartbeat. Otherwise it waits for the last controller. Neither was timed.
- A broker writes the WAL frame with a new version at once, instead of at its next idle tick, unless the version is witnessed on arrival.

## Not covered

A broker cannot prove after a restart that it never applied its stored version. If an unwitnessed entry is lost, such a broker is still refused, although nothing depends on that entry.

Three repairs were examined by reading, and none was built.

| Option | Obstacle |
|---|---|
| The controller accepts a stamp that, by the gate's reports, never took effect | With one more old disk it did take effect. That broker is then the only node that detects the loss, and would instead delete its logs as strays |
| A flag in the stored value marks the version as not applied | The controller must still verify the last applied stamp, which the value has overwritten |
| A second stamp in each WAL frame and checkpoint, for the applied version | It should work, with more changes. The witnessed stamp can only rise, so it must be lowered after the rejoin, or the broker would witness a number of the new branch that it never stored. A running broker must also discard the entries that it has received, and `spec/quorum.pml` needs both stamps |

## Uncommitted entries at the gate

The first model had one history and no terms, so it could not have a deposed leader. The gate takes the log with the highest position, which can end in entries that a later term discarded. Two fault tests on real processes lost 100 acknowledged records each with one old disk. With terms, the model shows both, and a third case that no test had found.

| Trusted wrongly | Failure | Rule | Variant |
|---|---|---|---|
| The version number | Two uncommitted entries stand for the first two versions of the next term | The log must contain the brokers' stamps | `NO_STAMP_CHECK` |
| The brokers at the log's end | An uncommitted removal lets 2 of [1, 2, 3] open the gate, while 3 and 4 were the witnesses. Uncommitted registrations do the same | More than half of every set since the last proven commit | `NO_UNCOMMITTED_SETS` |
| A follower's match of an entry from an earlier term | All three have the entry, but one lacks the start of the leader's term. An old disk with an uncommitted entry of a term in between then has the higher position | A follower counts once it has an entry of the leader's term, as in Raft's commit rule | `NO_WITNESS_TERM` |

A running deposed controller reports the same sets as a recovered one, from its applied entries on. The next entry proves a commit, so the earlier set is needed only briefly.

A broker's matching stamp would also prove a commit, and could spare a set. It was not used, because a pruned or accepted stamp matches without a proof.

The cost: a broker with a stamp of another history now keeps the gate closed until all controllers answer. Before, it did only while its version was higher.
