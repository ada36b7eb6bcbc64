# One rule orders admin requests and commits

**Problem.** Kafka's admin requests and commits carry no epoch. Release 0.3.0 ordered them with three mechanisms on the controller and a fourth in the
coordinator, all with a tolerance of 1 s. Expected failures showed what remained: a timeout below 1 s or a lost close overwrote a later change,
and an election or a busy connection failed a request without a conflict.

**Requirement.** No request overwrites a change that was sent after its timeout. A change that is sent after the earlier one was acknowledged
succeeds through any broker, without a retry, because librdkafka has none.

## Options

| Option | Result |
|---|---|
| A tolerance of 50 ms instead of 1 s | Only moves the limit, for all waits in a broker |
| The planned design: a request carries the version of the last poll, a connection keeps it while it has unanswered input, the metadata stores each resource's version, and a rejection closes the connection | Safe, but fails the second requirement in two ways. A poll can be older than a version that the broker has reported as applied; `no-poll-barrier` of `spec/ordering.pml` finds that in 218 states. And a librdkafka handle with a Fetch or another call always in flight never advances its version. It also needs a table in every snapshot |
| **Chosen:** each broker records when it learned of each change, and compares that with the request's arrival | No stored table and no cluster version. An election forgets nothing. The coordinator uses the same class |

## The rule

`ChangeHistory` rejects a request if another connection's change of its resource is later than its arrival. The time of a change may be anything
between its send and its acknowledgment. An earlier one rejects less, so an entry states the request's age at the decision, and the newer of two
requests that waited for a paused controller still wins. The controller keeps only its version check, which makes the broker decide again.

The second requirement needs a bound of the arrival that is not before the acknowledgment:

- **A late event loop.** `ArrivalBarrier` holds an image, and the response to a commit, until every shard has polled. An exact barrier would wake all
  shards for each commit. With the 50 ms resolution of the poll tracker it is one volatile read per shard, and waits only for a late loop. So up to 50 ms
  in a socket count as delay in the network. Waits inside the broker have no tolerance.
- **A busy connection.** The broker reads up to 1 MiB ahead while a request other than Produce or Fetch waits, so those requests have exact times.
  `SocketBacklog` was to be deleted, but input behind a full window needs it. It now dates every suspension of reads, not only those above 1 s.

For delay in the network, the wait for a close stays, and `ClientProbe` adds the first byte of the response.

## Wrong guesses

- I first recorded a commit when the filter admitted it. A commit that the group then rejects would have failed the owner's. It is recorded at the append.
- Without the tolerance, a held commit loses to every commit that passes it, so a busy connection starves another for good. Newer writes now wait behind
  a held one. Brokers share no such queue: a client that changes one setting several times per second can keep failing another client's change of it.
- A table of 4,096 offsets per coordinator would have delayed each commit of a larger group by 500 ms. Its capacity follows the store instead.
  It takes an estimated 35 to 75 bytes per offset on the coordinator, which `group.memory.bytes` does not count.
- The probe first counted as acknowledged when no segment was in flight. With the broker's output dropped by a local packet filter, the byte is never in
  flight, and a closed Java client's `retention.ms=1000` was applied. `tcpi_notsent_bytes` must be zero too.
- The first linearizability run showed cycles in all three settings and in no offset. The Java client had spread the reads over all brokers, which
  differ before an acknowledgment and after a fencing. The test now reads through one broker.
- Followers were to record each replayed offset. One time for all foreign entries is enough, because clients reconnect after a move.

## Checks on real processes

| Check | 0.3.0 | Now |
|---|---|---|
| `LinearizabilityIT`, seed 1 | Timed-out librdkafka writes overwrite acknowledged ones | No violation |
| A Java client exits, and nftables drops its FIN and delays its request | `retention.ms=1000` is applied | Dropped |
| Probes of kafka-python, KafkaJS, and librdkafka over TLS | | 12 of 12 requests succeed |
| A request waits 1.25 s in a paused broker, in all four combinations of old and new broker and controller | | Rejected; 36 sequential changes succeed |

The cost is that more concurrent changes fail. With two unsynchronized writers of one setting, 36 of 388 writes got `NOT_CONTROLLER`, and 5 of 353 on 0.3.0.

## Two wrong ages

- `SocketBacklog` ended a backlog after 16 MiB, although the kernel's receive buffer grows to 32 MiB. The limit is now `SO_RCVBUF` plus 16 MiB for the client.
- One poll of Netty returns 4,096 sockets. `SocketPollTracker` waits for one more poll per 2,048 connections.

## Attempts to refute three protocol limits

**A delayed request on a connection that stays open.** The probe removes the case of a lost close. A rejection of every request that follows a change
during its connection's idle time would remove the rest, but that is the second requirement's own history. TCP timestamps would date a retransmission
by its last attempt, and a proxy replaces them. The limit stands.

**A last, unawaited commit.** Storing it if its offset is higher fails after an operator's rewind: the abandoned commit then skips records. The TCP
acknowledgment of the consumer's OffsetFetch response proves an open socket, but a proxy sends it too, and the broker cannot detect a proxy. The limit
stands. It now ends with the consumer's first awaited commit.

**A request above the receive window of a paused broker.** This argument was partly wrong: the inputs are not identical. Before the first read,
`tcpi_last_data_recv` tells when the window filled. In 12 loopback runs with three segment sizes and a pause of 1,200 ms, it showed an age of 1,156 to
1,208 ms. But that is an upper bound of the send, late by delayed acknowledgments and the round trips of slow start. Using it as a lower bound needs a
guessed margin, whose error overwrites a change, to save a retriable error. A request that is sent after the window has closed leaves no trace at all.
The limit stands in that form.
