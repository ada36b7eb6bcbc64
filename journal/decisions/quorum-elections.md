# Elections under quorum commit

Once a commit waits for only k ISR members, a member can lack committed records, so the controller can no longer elect any of them. It fences the leader, asks the
replicas for their positions, and elects one that enough voters support. [docs/internals/controller.md](../../docs/internals/controller.md#commit-rule) has the rules.

## The rule is a state of each partition

| Option | Verdict |
|---|---|
| Leaders and the controller read `commit.rule` and the cluster version | Unsafe from `quorum` to `all`: the controller elects a member that still lacks earlier records (`no-rule-confirmation`) |
| One entry enables it for all partitions at the upgrade | Its size is unbounded, and the setting needs the same mechanism anyway |
| **Three states in `PartitionInfo`, changed with a partition epoch** | Chosen. The epoch voids a handover that was proposed without a wait (`no-rule-epoch`), and the leader confirms the way back |

The same states follow the ISR's size. With k members both rules wait for the same disks, so a shrunk ISR returns to `ALL_MEMBERS`. Its confirmation also supersedes the removed member,
so it costs no further commit. Two replicas, k = n and a second failure thus keep the direct election. It remains for these and for `commit.rule=all`, where it is one condition.

## k = 1

A quorum of one would make an election wait for the failed leader. Storing k = 2 in the partition would stop the leader from removing two lagging followers. So the stored k stays 1, and a commit
needs two disks only under `QUORUM`. The model needs two more rules for this:

- An ISR member must support the winner, because the leader may have committed alone since (`no-member-support`).
- Nothing is superseded or released under `LEAVING_QUORUM`, where one copy would count as enough (`no-confirmation-precedence`).

Leaving `QUORUM` during a reassignment was expected to be a safety rule, but its removal has no counterexample. It prevents a wait for two targets when only one is in the ISR.

## Whose reply counts

The first design counted only ISR members, since a restarted process may run on an old disk. But every swap of a substitute leaves a running voter outside the ISR until it is superseded,
and one crash in that window would have left the partition offline. So a reply also counts if its process has been in the ISR. Such a voter can win, and is then the only member.

Electing at the first sufficient set of replies would loop after a handover timeout: the old leader has the highest position and replies first. The election therefore waits up to 100 ms for the other
available members. After a crash nobody else is available, so that costs nothing.

## Deletions

Waiting for |ISR| − k + 1 members is not enough, because a leader that has missed a removal still counts that member (`no-former-servers`). It is also too much, because the leader alone suffices.
The barrier keeps its form, a list of sets of which one member each must apply the deletion. `ServingSets` lists the quorums that include the leader.

## Time of a leader's crash

Replies used to wait for the shard's 20 ms tick and for the previous request. The first reply to a quorum election now leaves in the next task, in one request per shard and image.

Three brokers of 2 cores, 300 partitions, 10,000 messages/s, Java clients, on a busy shared machine. One run each, with three kills of one broker; the longest end-to-end latency in ms:

| Rule | First kill, in cold code | Second | Third |
|---|---|---|---|
| `all` | 358 | 152 | 186 |
| `quorum` | 342 | 216 | 215 |

Four brokers of 1 core at 20,000 messages/s had 455 and 403 at the second and third kill, with the generator short of CPU. Both runs precede any change to Metadata responses during an election.

## Checks

Three of eight simulated mutations passed 200 seeds: a counted restart, the raised k, and a deletion that awaits one member. Each shows only after several simultaneous faults. `VoteChecker` now checks the
votes of each election, and a new fault cuts off a leader with one follower during a deletion. They fail at seeds 4, 83 and 4. The simulator never sets k = 1, which only the model and unit tests cover.

The three states multiply the model's states by about 2.5. Three quick searches moved to the full set, and smaller ones replace them. `three-leaders` and `three-leaders-disk-loss` ran out of 14 GB
at 98 and 93 million states. They and eight more of over 25 million states now cover `commit.rule=all`, and were not run again: their figures are those of the earlier model, with which `full-isr-failover` still agrees to the state.
