# The consumer group protocol

**Problem.** The Java client 4.4 recommends `group.protocol=consumer`, and failed here. A classic group of 1,000 members on 200 topics never formed.

## State that is ahead of the log

A heartbeat must see the changes of earlier ones before they commit. The design chained each entry to the group's previous version, and after a failed write committed a barrier and reloaded the group.
That was not built, because a simpler rule needs no version and no rollback:

- An entry replaces whole members, and a group has one entry in flight. A failed entry is repeated with the members' latest state, whether or not it took effect.
- A partition is free only once its release is committed. Any prefix of the entries then has at most one owner per partition, so a large change can be split.
- A response waits only for its own member. A heartbeat that changes nothing is served while the partition rejects writes.

The price is one commit between a release and the next assignment, against a polling interval of 50 ms.

A write can fail after the epoch has risen in memory, and so can the next one. "The previous epoch" is therefore the one that the member last sent, and not the epoch before the last rise.
Once a member has sent its current epoch, the previous one is fenced: that request was delayed, and its outdated partitions would end a revocation early.

## Targets are not stored

Both assignors return their own result unchanged, which a property test checks on 300 random groups. So a new coordinator recomputes the target and writes nothing for a stable group.
`uniform` ignores racks. With three racks and three replicas, every rack has a replica of every partition.

## Migration

A classic member's JoinGroup is a heartbeat that reports its partitions, so one reconciler serves both protocols. An upgrade must be one entry, because the first replaces the classic membership.

For a downgrade, the design let the classic group accept each member's own epoch as its generation. Instead, once only classic members remain, each joins once more and gets the group's epoch. That epoch is then an ordinary generation.
It costs each member one join, and changes nothing in the classic state machine. The downgrade itself writes nothing: the log keeps the consumers until the first classic generation replaces them.
One entry had to learn of that window. A static member that restarts in it is bound to its new ID, or the next coordinator would fence it.

## Patterns

RE2J 1.8 expands repetitions without a limit. A parser of groups could disagree with RE2J's about classes and quotations, and each disagreement would be a bypass.
The estimate therefore parses nothing: a repetition after `)` or `\E` multiplies all preceding text. A seeded test compares it with the compiled size of 100,000 random patterns.

A member's principal and host are part of its subscription, so the coordinator filters by the ACLs in its own image. Every heartbeat refreshes them.
