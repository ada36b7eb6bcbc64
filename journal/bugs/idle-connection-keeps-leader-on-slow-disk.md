# An idle connection kept a leader on a slow disk

A tester (a model) left one connection open that had sent one batch without a producer ID. With the leader's disk at 1 MB/s, an idempotent producer's
acknowledgments took up to 31 s. With stalled reads, a cold fetch got nothing for 42 s. Release 0.2.0 moves the leader after 3 s.

**Cause.** The [fix for reordering](suspected-8-stalled-disk-reorders.md) deferred the handover for any open connection. Each commit restarted its
limit of 15 s, and reads did not count.

**Fix.** The leader now records whether another client waits for the disk: a cold read or timestamp lookup for 250 ms, or an idempotent or forwardable
batch for memory. That ends the deferral at once, unless a connection whose batches are not forwarded is pipelining. Commits no longer extend such a wait beyond 15 s.

| Rejected option | Reason |
|---|---|
| Defer only after a recent batch | Each stall would move the leaders of idle producers, whose next burst is refused and can be reordered, although nobody waits |
| Always move when another client waits | It trades a delay, which the promise allows, for a certain reordering |
| Redirect cold readers to a follower | Followers would have to serve clients without a rack, and not every client follows a preferred replica. Not built |
| Proxy the batches of all clients, and answer with success | It would keep both promises, but also needs an ordered switch back when the leadership returns. Not built |

**Tests.** `DeferredHandoverTest`.

**Open.** A pipelining producer without idempotence, such as a busy librdkafka with default settings, can still [delay other clients](pipelining-producer-delays-other-producers.md) for up
to 15 s. A move after that can reorder its batches. So can a burst of a producer that was idle at the move.
Cold reads are [served from a peer](pipelining-producer-delays-cold-reads.md).
