# Controller start-up gate

## Problem

Raft assumes that a member never forgets a vote or an acknowledgment. A wiped disk or a restored copy forgets both. In a trial of plain Ratis 3.2.2 with the leader down, a lagging member and a member on an old disk elected each other and lost committed entries. Two empty members also elect each other. An old disk cannot be detected locally, so the remedy runs at every start and must cost almost nothing when all is well.

## Options

| Option | Result |
|---|---|
| Rejoin as a listener under a new peer ID | Not built. A membership change needs a leader, so it cannot cover a restart of all members, and it would run at every start. |
| No voting until caught up | Not built. After a restart of all members there is no leader to catch up with. |
| Intercept terms in every vote and append | Not built. Each refusal costs an election timeout, and the raised term would not be durable. |
| Decide before Ratis starts, write the term to its term file, and filter votes by position | Chosen. |

Recovery already scans the log, so a member can report its status before Ratis runs. Ratis's classes load while the peers answer. The member then writes the highest reported term with a vote for itself. Ratis's own rules now refuse older leaders and a second vote in that term, and only the position check needs a hook (`VoteFilter`). A member below the bound may vote for a candidate above it, which is what makes a full restart quick.

## Rules that came from counterexamples

The decision table is in `StartupGate`.

- **One of three down.** A good disk with a dead peer looks exactly like an old disk whose dead peer holds the missing entries. Only brokers can tell them apart. The gate waits for [half of the brokers](../bugs/suspected-6-old-controller-disk.md), then 3 s for the rest. Without any broker nobody needs a controller, so waiting costs nothing.
- **Term margin.** In that case the lost disk may have voted for the unreachable peer in terms that nobody else saw. The gate skips 100 terms, so that a peer which was only partitioned does not share a term with the new leader. This is a margin, not a proof.
- **The delay starts when a majority answers,** not at process start. Otherwise a member that has waited alone would fall back in the milliseconds between two peers' first answers.
- **Known loss is stricter than possible loss.** Wiped plus down never falls back to witnesses. The `identity` file is written only after catching up, so a restart in the middle does not turn a wiped member into an ordinary one.
- **That file is written before the first vote.** Otherwise a crash during formation could leave entries on disks of which none counts as intact.
- **Damaged is not empty.** Three members that each moved corrupt files aside must not form a new cluster.
- **The position bound can decrease.** It includes the leader's uncommitted suffix. If that leader dies for good, nobody ever reaches the bound, so the gate re-evaluates and retains only what the leader had applied.
- **Witnesses are ignored when all members answer and a majority is intact.** They arrive after the gate has opened or before, by chance, and a broker from an earlier formation would block the start for good.

## Checks

| Mutation | Failing tests |
|---|---|
| No vote filter | Both cases of `laggingMemberAndLostDiskElectNobodyWhileLeaderIsDown`; `oneSurvivorRebuildsTwoWipedMembers` |
| Keep Ratis's rule that ignores voters with an empty log | `oneSurvivorRebuildsTwoWipedMembers`: no leader is ever elected |

A throwaway driver ran members as processes through random `kill -9`, pauses, disk stalls, restarts of all members, wipes and old disk copies, with at most a minority of disks lost between recoveries. It compared a hash of the state after every entry on all members. Fourteen runs of 120 to 150 s (ten with 3 members, four with 5; entries of 200 bytes to 4 MB) made 279 rounds of one to four faults. None diverged, had two leaders in a term, or failed to recover. The driver had no power loss and no network partition.

| Three JVMs on two cores of a busy host | Time to the next commit, including JVM start |
|---|---|
| Formation | 3.2 s (one run) |
| Restart of all three | 4.4 to 5.8 s (4 runs) |
| One down, another restarted | 7.0 to 13.5 s (4 runs, host load average about 80 on 32 cores) |

A single member alone on those cores takes 1.9 to 2.1 s, mostly class loading, so three cold JVMs on two cores account for the restart time.

## What remains

With one peer down and an old disk, an entry that was committed but reached no broker is lost. No rule can prevent that and still survive a restart with one peer down for good.

## An empty term file

An election while the disk is full can leave Ratis's term file empty. That counted as corruption, so two of three controllers moved
complete logs aside and the quorum stayed down. Such a member has lost only its term and vote, which the gate already bounds for an
old disk. It now keeps its log. In one run with three full disks, two term files were empty and the quorum returned with the free space.
