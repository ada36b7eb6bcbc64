# A batch overtook those that a closed replica held

**Found by** 4,000 simulator seeds from 10001: 10174 and 12485 stored two batches of one connection, without
idempotence, in reverse order. The 1,500 seeds before them had passed.

**Cause.** The handover barrier holds a connection's first batch for at least 100 ms. If a reassignment or a released
substitute removed the replica in that time, the batch stayed in the closed replica's admission. The next batch of the
connection found no replica and was forwarded at once. A flush from the next leader did not see the held batch either.

**Options.** Forwarding the held batches at the close is shorter, but they would pass the batches that an earlier
leader has not completed, which is what the barrier waits for. So a closed replica's admission stays registered with
the forwarder while it holds batches. Later batches of those connections queue behind them, and a flush awaits them.

**Not covered.** The regression test replays the two seeds, so a change of the simulator's schedule can make it miss
this history. The bug was not shown on real processes. If a replica is opened again while the closed one still holds
batches, a flush sees only the closed one's.

**Seed 10028, open.** The stall outlasted `substitute.grace.period.ms` (7 s there), so the substitute became permanent.
When the leader had recovered and backfilled, its handover was still set, also after the substitute's removal. It timed
out and moved the leader. Whether the withdrawal was skipped or the policy set the target again is not traced.
