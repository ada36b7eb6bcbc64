# Clients waited for the object store without need

A tester (a model) found the first four on real processes.

| Symptom | Cause | Fix | Rejected |
|---|---|---|---|
| A consumer with over 10 s between fetches got nothing of an evicted partition | A Fetch with other records does not wait for a load, and the chunk expired before the next one | An idle chunk is offered to the memory pool, and stays until a reservation or a read-ahead does not fit | A longer timer fails for a slower consumer. Delaying the Fetch makes a tail read depend on the store |
| A rebuilt follower served nothing in an outage | Only leaders asked their peers | Any replica with a head does. It also asks once reads have made no progress for 500 ms, instead of after their timeout of 10 s | Always asking, which moves replays onto the peers' disks |
| A lookup of local records waited behind remote ones | The queue was chosen by the partition | It is chosen by the query's timestamp and the maximum of the evicted ranges. The maximum timestamp still uses the remote queue | The head's maximum, which includes uploaded records that are still local |
| An expired producer's next batch timed out | A log of up to 16 MiB is scanned for the predecessor, only to save two attempts | Clients that keep their timestamps skip that scan if it has evicted offsets, as in a larger log | Treating a store error as "not found", which stores duplicates |
| Creating a tiered topic after a slow first start got `INVALID_CONFIG` | A broker delayed its start for the store's identity, but at most for 5 s or one attempt | The broker holds that request until the identity exists, the store rejects the settings, or the request times out. The delay is gone | A retriable error alone, which admin clients pass to the user |

The fourth fix also skipped the scan with `LogAppendTime`, where the stored timestamps are not the client's. A tester's retry from a clock 30 minutes ahead was stored twice, so those logs are scanned again.

## What remains

The fourth test had expected success at the first attempt, for a client that may change its timestamps. No broker can give that without a row or the evicted batch:
the same request can be a retry, or can have overtaken its predecessor. The test now expects the two usual refusals and no store request. A second one shows the
[protocol limit](../../docs/concepts/guarantees.md#protocol-limits) with both histories. The tester's script still meets it with `LogAppendTime`, whose records it evicts within the 15 minutes of tolerated clock skew. Removing it needs the expired rows on the local disk.
