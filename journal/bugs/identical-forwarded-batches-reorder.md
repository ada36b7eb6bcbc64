# Two identical forwarded batches were merged

A tester (a model) sent `loaded, loaded, delivered` to a follower and retried them. The log held `loaded, delivered, loaded`.

**Cause.** The leader took the second batch for a forwarded retry of the first.

**Fix.** A batch cannot be the retry of one that is still unanswered. The forwarder counts those with the same checksum on the client's connection, and
the leader skips as many matches.

**Tests.** `ForwardingTest.identicalBatchesKeepTheirPositions`.

**Cost.** None known. Identical batches that arrive after the first one's refusal, or from two producers, are all stored but can change positions.
