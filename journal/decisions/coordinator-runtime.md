# One runtime for coordinators, and one RPC client

**Problem.** `GroupCoordinator` combined replay, leadership, loss recovery and confirmation with the offsets of groups. Transactions and the consumer group protocol need the former, and would have copied about 900 lines.
Six classes each managed a connection and its open requests, and transactions need a seventh.

**Built.** The `coordinator` module has the runtime, which knows only a `StateMachine` and an `EntryFormat`. The stored format is unchanged.
Its reads wait for the replica's read barrier instead of polling every millisecond. `RpcClient` replaces five of the clients and the CLI's status query, with unchanged messages. Forwarding keeps its own, because it is a stream with probes and credit.

## Uncommitted state

The first design applied each record at once, and restored the committed state after a failure.

| Option | Consequence |
|---|---|
| One store with an undo log | Every change needs an inverse, and a snapshot needs the committed state |
| One store that applies at the append, and reloads after a truncation | No inverse. But an offset fetch must then wait for an uncommitted commit of its group, for as long as the partition rejects writes. Today it is served |
| The store applies only committed entries, and the leader keeps newer state for the keys that need it (chosen) | Snapshots, followers and offsets need no rollback. That state ends with the leader epoch |

Offsets are blind writes and need no newer state. Classic groups have it already, in `LiveGroups`. These are arguments; only the last option was built.

**Still polled.** Held joins check every 100 ms that the leadership is not in doubt. The end of a lease is not an event.
