# Wire and cluster versions 1 and 2 are removed, and old metadata is raised at start-up

**Problem.** 47 conditions in 30 files served nodes of 0.1.0 and 0.2.0. Three known issues existed only below cluster version 3.
Stored data of every release must still open, so the code cannot just reject an old version.

**Decision.** No running code sees a cluster version below 3.

- A leader whose log is below 3 commits the version change before it becomes active.
- A broker that gets such metadata, which only a controller of 0.3.0 sends, exits before it registers. Its directories are then still in their old format.
- The handshake's acceptance carries the node's highest cluster version. Before, the controller inferred it from the protocol version, so each new record needed a new protocol.

| Option for the controller | Result |
|---|---|
| Raise straight to 4 | My first plan. A quorum of 0.3.0 can be at version 2, if one registered broker is gone. One upgraded controller that won an election would make the others exit |
| Exit if a peer runs 0.3.0 | Only a leader knows that it has the latest version, because a standby may still replay. So the exit would come at some later failover, and with two upgraded controllers it would end the quorum |
| Raise to 3 (chosen) | 0.3.0 supports 3, so a mixed quorum continues. Nodes of 0.2.0 cannot connect to this leader anyway, and cannot be told from stopped ones. The usual probes then raise the version to 4 |

A field in the probe's response was the alternative to the handshake. A controller of 0.3.0 reads a response of any other size as a dead broker, and the Raft peers and the heartbeat service would each have needed a field too.

**Formats.** A snapshot piece was labelled with the receiver's format, and checkpoint record type 8 with "current". Both became wrong when the current format rose to 4.
A piece now has the format of the negotiated protocol, and format 4 has its own record types.

## Markers without IDs

The design assumed that old data is rejected, so that every marker after a fork has an ID. Since it opens, 0.4.0 can continue from a backup of 0.2.0 and reuse an epoch whose lost marker has no ID.

| Option | Result |
|---|---|
| Quarantine every follower's log that has no ID in common with the winner | Every restore of an old backup would copy all data into the quarantine and again from one replica |
| A marker with an ID conflicts with one without | A follower of 0.2.0 dropped the IDs of a leader of 0.3.0, so repairs would reject good copies |
| Raise all leader epochs at the upgrade | One record per partition, and the log search interprets such a jump |
| A fixed prefix in the IDs of 0.4.0 (chosen) | No release that drops IDs can follow such a leader, so the conflict is certain. 48 bits remain. One ID of 0.3.0 in 65,536 has the prefix by chance; if 0.2.0 replicated it, the two copies count as different histories |

**Limit.** Both leaders of the epoch ran an earlier release. The markers are then those of a healthy partition. Only a comparison of all records could tell, and compaction and retention remove different ones on each replica.

## A broker that was lost before the upgrade

I tried to end the wait from what old metadata has: the ISR, the partition epoch and the leader epoch. None says whether the remaining members had synced the last committed batch when the third left.
In one history that broker left a day earlier. In the other it left just before the outage, and holds one of the two durable copies, while the other is in a corrupt last WAL frame. The metadata is equal, and the responses differ only in an end offset that nobody can check.
So the election waits, as for any replica that is not confirmed as superseded. `ClusterVersionTest` has both outcomes.
