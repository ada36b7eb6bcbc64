# Changing the voter set online

`spec/voters.pml` checks this design. The [implementation](#implementation) lists what changed later.

## Problem

The voter IDs are a setting, and `StartupGate`, `RedundantIndex` and `QuorumConfirmation` fix their majority at construction. Raft's joint consensus assumes that no
disk goes back. Here one may, and a change adds two more sources of old state: a removed controller keeps a valid log with an old set, and operators wipe it.
Neither is a fault. Together with one old disk, they can be a majority of a former set.

## What Ratis 3.3.0 does

Read in the source at the tag `ratis-3.3.0`.

| Ratis | Consequence |
|---|---|
| `setConfigurationAsync` rejects a call until the previous configuration is stable and committed. It has a compare-and-set mode, and accepts 3 to 5 in one step | Runflat must limit the step itself |
| New peers are staged until they are within 1,000 entries, and `hasAttemptedToInstallSnapshot` holds | `FollowerAppender` never sets that flag, so staging would not end. A new voter can lack committed entries |
| The leader appends a joint configuration, and the final one as soon as that commits. Each applies when appended | No condition fits between the two. These entries have no metadata version, so brokers cannot witness them |
| It stops the senders of removed peers before it appends the final configuration | A removed controller never receives it |
| A voter rejects a candidate outside its own newest set (`VoteContext`). A candidate outside its own set shuts down, as does one that a leader tells to | A joining or leaving voter with the longest log blocks an election. `QuorumMember` would report the shutdown as an error |
| A removed leader closes its server after the commit | Transfer the leadership first |
| Its snapshot requests carry the leader's current configuration. `raft-meta.conf` is written when an entry is applied, and overrides the builder's group | `SnapshotChunks` sends none, so a follower would get the state and keep its old set |
| From one voter to two, the first is elected without a majority | A single controller cannot grow this way |

No further internal class needs replacing, so Ratis stays.

## Design

`kafka-metadata-quorum add-controller` and `remove-controller` each change one voter, so 3 to 5 is two changes.

1. The new controller starts empty, with the address of any voter. It never forms a cluster.
2. The active controller commits an *intent*: an ordinary metadata record with the target set and its endpoints. It rejects the request if a change is pending or a staying voter is unreachable.
3. It calls `setConfiguration`, in compare-and-set mode, once rules 1 to 3 hold. Other decisions continue meanwhile.
4. After the final configuration, it commits a completion record, and responds when that has taken effect. The removed controller may then be wiped.

A successor that finds an intent continues at step 3. At the request's timeout, the controller commits a cancellation, but only while Ratis has the old set and is not staging.

| # | Rule | Counterexample without it | Check `voters-no-…` |
|---|---|---|---|
| 1 | Every staying voter has the intent before step 3 | A lagging voter and an old disk are an intact majority of a former set, whose third member is wiped. That start asks no broker | `intent-on-voters` |
| 2 | Each of them also has an entry of the leader's term | A deposed leader's uncommitted cancellation is the longest log | `intent-term` |
| 3 | Half of the brokers have stored the intent | Two removed controllers are wiped, the third has an old disk, and the brokers confirm it | `intent-on-brokers` |
| 4 | The gate takes its sets from the log, not from the setting | It counts a majority of the first three | `logged-voters` |
| 5 | That log is the longest among the responses, not its own | An old disk asks only its old set | `peer-voters` |
| 6 | From the intent on, the gate's table must hold for the target set | The new voter was a witness, and is not asked | `target-set` |
| 7 | Until the final configuration, it must also hold for the current set | Two wiped voters start without the leaving one, which has the last copy | `current-set` |
| 8 | A start without the brokers or all voters needs a *majority* of intact peers: 3 of 4, not 2 | Removed and wiped controllers start from one lagging peer and one old disk | `peer-majority` |
| 9 | Witnesses are counted in each set of the leader's configuration: 3 of 3, 3 of 4, 4 of 5 | Three of five count as all | `witness-set` |
| 10 | One voter changes at a time | An old disk forgets the joint configuration. Two of the old three elect a leader while three of the new five commit | `single-step` |
| 11 | A set has at least three voters | The removed voter never got the intent, and is a majority with one old disk | `minimum-size` |
| 12 | A removed ID is never added again | The removed process responds as the new voter, which is a second old disk | `retired-ids` |
| 13 | A snapshot carries the configuration at its index | Its receivers elect a leader by the old set, beside the new quorum | `snapshot-voters` |
| 14 | A follower that leaves, or that some voter's configuration lacks, gets an entry only after another follower of the newest set | After the leader's crash alone, nobody can be elected | `send-limit` |
| 15 | Before a removal, each staying voter's file omits itself or lists three staying voters | A wiped voter and two removed, wiped ones are the whole first set, and form a new cluster | Not modelled |

Rule 14 is for progress, and the others are for safety. The gate's term and position bounds are unchanged.

| Controller at its start | Result |
|---|---|
| An old disk with an old set | A peer's log names a later set, which it then asks. Or the brokers have an intent that no response has, and it waits |
| Removed, with its disk or wiped | The same. It exits with a clear message once a peer has applied the completion. Safety does not depend on that exit |
| A wiped voter | It takes its sets from the peers, and joins as today |
| During a change | It needs the table for both sets. With 3 to 4, that is three intact controllers |

## Options

| Option | Result |
|---|---|
| Wait for witnesses of Ratis's own entries | Rejected by reading: a voter that fails at that moment would stop all later decisions, and the final entry cannot be held back |
| No intent, but any entry on all staying voters before each change | Rejected by reasoning: a voter that fails right after it knows no later set, as without rule 1 |
| Directory IDs in the set, as in Kafka | Not needed. An old copy has the same ID, and a wiped voter already passes the gate. Rule 12 covers reuse |
| Keep the target set until a cancellation is proven committed | Modelled first, and removed: its removal had no counterexample in 1,974,596 states. Rule 2 implies it |
| Only the target set in the gate | Safe with one old disk in the searches that were run, so rule 7 was removed. Two wiped disks then gave a counterexample |
| Rule 14 only for the voters that stay | The model found a leaving voter that had missed the previous change, and whose vote was needed |

## Implementation

| Rules | Class |
|---|---|
| 1 to 3, 10 to 12, 15 | `VoterControl`, with `RedundantIndex` for the followers' positions. Each response between controllers has the IDs in the sender's file |
| 4 to 8 | `StartupGate`, from the `VoterSet` in each `LogSummary` |
| 9 | `RedundantIndex`; `QuorumConfirmation` does the same for leases |
| 13 | `SnapshotStore`, `SnapshotChunks`, `MemberDirectory` |
| 14 | `ReplicationOrder` |

| Difference from the first design | Reason |
|---|---|
| The gate keeps both sets until the completion record, not the final configuration | It is stricter, and a summary needs no configuration entries |
| A new leader appends the final configuration in place of a joint one | Ratis's first entry of a term drops the old set. The first reading missed that. The model and `QuorumSimulation` have this step |
| A joining voter gets the joint entry first, and a leaving one only if the commit needs it | The first model let both vote. In Ratis, a server outside its newest set shuts down at its election timeout, so the leader's crash would leave no quorum. Found by reading |
| A snapshot's configuration has the snapshot's last index, and a follower drops it from an obsolete request | Ratis adopts it even from a deposed leader, and keeps conflicting entries below a snapshot |
| A shutdown by Ratis restarts the member, whose gate then exits if it was removed | The configuration that caused it may be uncommitted |
| A new controller omits itself from `controller.quorum.voters`; there is no `controller.quorum.bootstrap.servers` | Requests between controllers carry the target's ID |
| The configured IDs must still match until a log has a `VoterSet`, and configured addresses override logged ones | Formation and the move of a controller stay as they were |
| A new controller writes `meta.properties` | The stock tool reads a directory ID from it |
| The broker retries a request whose outcome is unknown | Removing the active controller always ends its term, and the tool does not retry |

The first run failed because Ratis rejects a group that lacks the local server, unless it is empty. Reading then found two more defects:

| Defect | Fix | Rejected option |
|---|---|---|
| While a snapshot was loading, a status had the log's end and the voter set of an earlier prefix, against rules 1 and 5 | That status fails, and the peer polls again | Comparing versions: a follower that has just installed the snapshot knows no higher one |
| Ratis runs `setConfigurationAsync` on its executor and checks no term, so a call that is delayed across two elections could follow a cancellation | The call returns only after Ratis has started or rejected the change. The member requests no vote from its term check until then | Holding Ratis's lock around the call deadlocks with that executor |

| Check | Result |
|---|---|
| `VoterChangeIT` | The stock tool goes from 3 to 5 and back, through a kill of the active controller, an old and an empty disk, and the removal of the active controller |
| The mutations `voters-*`, at least one per rule | Unit tests detect each |
| `QuorumSimulationTest`: the real gate on an abstract Raft, 3,000 seeds | Passes. It detects only 2 of the 6 mutations of rules 4 to 9 (`target-set`, `witness-set`) |
| `VoterChurn.java` of commit e0482ed9, before these two fixes: 40 changes on real processes while topics are created, each with a `kill -9` | All succeed; 32 kills hit a pending change. The next topic takes at most 390 ms, and all 1,013 exist after a full restart |
| The same after them, with the files rewritten before each removal for rule 15, on a loaded machine | The 28 changes that fit into 260 s succeed; 23 kills hit a pending one. The next topic takes at most 897 ms. The full restart was not reached |

The cluster simulator's `SimulatedQuorum` has neither the gate nor voter changes. No test covers TLS, pauses, network partitions or produce load during a change,
a joining voter that needs a snapshot, or `dropObsoleteConfiguration`.

## What the model checks

After every step: a controller that could win an election has every decision that took effect; no election leaves the leader a quorum; and no deposed leader regains one.
That holds for any order of replication. With the order of `ReplicationOrder` and no other fault, the first leader's crash leaves an electable voter. The faults are one old disk with any earlier log, or up to two wiped voters, and in addition any removed controller wiped.
[The bounds](../../spec/README.md#voter-changes-and-transactions) cover whole sequences of changes in one term, and single changes in two.

## Limits

- **Formation.** If all controllers of the first set are removed, emptied and started, they form a new cluster. Its formation ID differs, so brokers with data reject it.
- **A leaving voter that has missed the previous addition** does not vote for the added one. If the leader crashes while only that one has the removal's joint entry, no leader is elected until it returns.
  The model found this once it had `ReplicationOrder` (`voters-stale-leaving-voter`). Holding the added voter back until every old one knows it would stall the commits when a second follower fails, so it stays.
  A tester showed it on real processes: three of four voters elected nobody for 40 s, until the leader's return. They did at once if the leaving voter had the addition.
  **An old disk has the same effect without a pending change**, which the model's progress check excludes. With the voters 11, 14 and 15, 14 was killed and 11 returned on a disk from before the addition of 15.
  Its gate required the position of 15, for which Ratis does not vote. With a disk from after the last change, 15 was elected.
- **The brokers are a fixed set in the model.** If a majority of an earlier set of brokers was unregistered and returns with its disks, it can confirm an old log that rule 3 should have exposed.
  `StartupGateTest.unregisteredBrokersDoNotConfirmAnOldLog` shows the gate's inputs. They equal those after two voters lose their disks while one broker is down, and a stopped broker cannot learn of its unregistration.
  Requiring every broker of the old log would block that recovery whenever a broker is lost for good, and would still accept a whole former set. It was not built.
- **The model assumes that broker witnesses arrive while a quorum still has the entry.** Today's gate has its delay of 3 s for that. Delayed votes and acknowledgments are not modelled, and terms are unique.
- A change needs every staying voter and half of the brokers. To replace a lost one of three, start an empty controller with its ID, as today.
- Accepting a loss of metadata can restore an old set. That procedure then needs a setting that replaces the set, which is not designed.
