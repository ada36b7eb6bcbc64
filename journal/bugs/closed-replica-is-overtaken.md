# A batch overtook those that a closed replica held

**Found by** 4,000 simulator seeds from 10001: 10174 and 12485 stored two batches of one connection, without
idempotence, in reverse order. The 1,500 seeds before them had passed.

**Cause.** The handover barrier holds a connection's first batch for at least 100 ms. If a reassignment or a released
substitute removed the replica in that time, the batch stayed in the closed replica's admission. The next batch of the
connection found no replica and was forwarded at once. A flush from the next leader did not see the held batch either.

**Options.** Forwarding the held batches at the close is shorter, but they would pass the batches that an earlier
leader has not completed, which is what the barrier waits for. So a closed replica's admission stays registered with
the forwarder while it holds batches. Later batches of those connections queue behind them, and a flush awaits them.

**Tests.** `HandoverBarrierTest` has both histories. They replace a replay of the two seeds, which any change of the
simulator's schedule would have made vacuous.

**Not covered.** The bug was not shown on real processes. If a replica is opened again while the closed one still holds
batches, a flush sees only the closed one's.
