# A returning broker's backfill took its peers' file descriptors

A tester (a model) found it on real processes, with 10,000 partitions. The peers could not open their own segments, and were degraded in turn.

**Cause.** After a fetch, a replica's sweep waited behind all others with its socket open.

**Fix.** A sweep holds a connection only while it has one of the shard's few slots. It then passes it to a pool of at most 16, which closes it after 1 s. Repairs and fetches for readers share that pool.

**Rejected.** Closing the socket after each fetch bounds the descriptors too, but takes an ephemeral port and a handshake per fetch.

**Test.** `BackfillConnectionTest`.

**Cost.** A replica that has waited for a slot no longer prefers its previous peer.
