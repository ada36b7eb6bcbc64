# Failure detection and registration

## Problem

A crashed broker's partitions need new leaders within 500 ms, and a restarted one should serve within a second. Yet
overload, a paused controller or a controller failover must fence no healthy broker. The options below were compared by
reasoning; the chosen ones have tests on simulated time.

## Crash or pause

A reset heartbeat connection alone is not proof: a broker also closes a connection that has fallen silent. A successful
connect is no proof of life either, because the kernel accepts for a paused process, and a successor may own the port. So
the probe asks for the incarnation ID. Refusal, reset or another ID fences it, though [a reset is no proof](simulation-at-scale.md#later-runs); silence is left to
the timeout. In one run with real processes, the fencing was logged 56 ms after `kill -9`.

The same probe settles a registration that meets a live session. The first idea was to let a registration with the same
endpoint and directory ID through. That trusts strings that a cloned machine shares, and fails for a wiped disk.

## Timeouts count ticks

Each tick adds at most 100 ms to a session's silence. After a pause of the controller, its sockets are therefore read
before anything expires, and no pause detector is needed.

The timeout grows with the lower quartile of the brokers' recent heartbeat gaps. The median fails with three brokers: two
paused ones would extend their own timeout. The minimum fails at scale: one broker next to the controller would hide a slow
network.

## Finding the active controller

Brokers must report their log position to every controller anyway, so they heartbeat to all three and use the active one
with the highest term. A new leader announces itself on those connections. In one run with real processes, a broker had
switched 0.9 s after the active controller was paused, 82 ms after the election.

## Delayed registrations

A registration names the broker epoch that it replaces, so one from an older incarnation fails however late it arrives.
Ordering incarnations by wall clock or by a counter on disk fails with a clock jump or an old disk.

## Witnesses across an ID change

A new directory ID starts its witness at its own sequence number; inheriting the old witness would flag it again at every
start. The old ID keeps its witness (the last 64 per broker), because partitions may still record it as intact, and a second
restore of the same backup would otherwise pass.

## Controllers restored from old disks

Comparing versions at the broker is not enough: the restored controller would fence brokers, raise its version past theirs
with different contents, and then be accepted. So a leader that hears of a higher version than its own stops deciding.
