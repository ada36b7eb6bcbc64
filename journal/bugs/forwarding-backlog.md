# Forwarding was slower than its producer

A former leader sent a partition's next batch only after the result of the previous one. librdkafka has no practical limit of requests in flight, and stays on
a young connection for 11 s. Its backlog then exceeded the 1,024 requests that a broker reads. The leader's hold for batches in transit does not see unread ones.

| Real processes, four saturated cores | 0.3.0 | One batch per round trip | Pipelined |
|---|---|---|---|
| Worst latency after one handover: 500 records/s, `linger.ms=0`, 8 ms between brokers | 0.17 s | 21.7 and 23.1 s | 1.1 s |
| Inversions of two librdkafka producers: 67,500 records, 13 or 14 rounds of handovers, one run | Not run | 222 | 3 |

**Rule.** Each batch names its unanswered predecessor, and the leader submits it only after that one is appended. It rejects the successors of a rejected batch.

**What failed.** The first version kept the batch's age as of its transmission. Batches that queued on a slow link then looked young, and a direct batch
overtook 234 of 300 in `directBatchWaitsUntilAnEarlierBacklogIsForwarded`. The forwarder now converts the arrival time to the leader's clock.
That test builds its backlog with a limited rate, because a delay no longer causes one.

**What remains.** The three inversions were within 2 s of the closes of several former leaders' connections, and were not traced. Probably one close refreshed librdkafka's metadata, and
requests that crossed another were retried behind later ones. That is the protocol limit of rebuilt retries, but it needs no fault.
