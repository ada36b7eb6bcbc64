# Which reorderings without idempotence are protocol limits

Three were listed as limits. A model that had not written those arguments tried to refute each with a fix.

## Two moves in a row between paused brokers

A tester moved leaders twice within a second, while one broker at a time paused for 0.3 to 0.7 s. A Java producer without idempotence or retries had 188 acknowledged records reordered in 60 s, and none without the pauses.

The tester traced one cause, a deadlock. A forwarded Java producer's connection takes no further request while its close waits for the pending responses, one of which another partition's barrier holds.
That barrier waits for a peer's flush, which waits for the queued requests of the same client's closing connection there. All sends stalled for half of their timeout, and the held batches were then appended out of order.
A closing connection now dispatches its queued requests while a flush awaits them. Two rounds of moves, which had failed 5 of 5 runs, then passed. Continuous moves still reordered 161, 99 and 8 records.
In the tester's five further runs the stalls were gone. Single moves with pauses reordered one record of a Java producer with retries, and up to 1,611 on oversubscribed cores, also with librdkafka.

Another gap is shown by a test: a broker that applies two elections in one image never starts its barrier, and forwards at once. Starting the barrier after any skipped epoch made that test pass,
but the real run still had 239 reordered records, before that fix, so that change was dropped. The next suspect is a broker that reads a batch before it applies its election, and still counts that connection as ordered from an earlier leadership.
A Produce request has no leader epoch that would tell it. It is a known issue.

## A backlog at a leader that returns

A tester's librdkafka producer, above a quota, had 7 s of requests unread at leader A. The leadership went to B, and returned 3 s later. Key 800 was stored after 1395, in 3 of 3 runs, and never without a quota.
B holds the later batches until A has read its input. A is then leader again, and holds what it reads until B has completed its batches. That cycle is broken in favor of the earlier leader, B.

Favoring A is no fix. The client returns to the same socket, so its newest batches directly follow the backlog, and nothing marks the boundary: the backlog can extend into the client's own buffers.
A fix must prevent the return while B still holds batches, which needs the controller to know of the barrier. It is a known issue.

## Retries on another connection: refuted where a broker saw the batches

The argument was that batches on two connections have no order. But the Java client and kafka-python retry the same bytes, and the broker that rejected them
knows their order. It now announces their checksums to the ISR, and the connection on which one returns adopts that order. A false match only delays a batch.
`RetryOrderTest.retriesOnAnotherConnectionKeepTheirOrder` passes unchanged.

It stands for batches that a broken connection or a crash lost before any announcement. Their reversed retries are byte for byte what a client sends as new batches.

## A batch that reaches the former leader late: stands

| Attempt | Why it fails |
|---|---|
| Wait until the former leader's backlog has arrived | Built. It covers a slow forwarder, but not a batch that is still in the client |
| The former leader closes its producers' connections at the handover, and the leader waits for that | The delayed batch returns as a retry that no broker has seen, behind the later one |
| Hold the first batch until the former leader has no open producer connection | That is the previous attempt, or an unbounded wait for an idle client |
| Order by record timestamps | The application sets them, and nothing shows that an earlier batch is missing |

Only the first was built. The others fail by argument.

A later review corrected the second history, and removed [a SASL re-authentication](../bugs/reauthentication-reorders-in-handover.md) from the limit. Broker A has handed over to B, which stores y. Over 100 ms later, x reaches A on a connection that was open before.

| | History 1 | History 2 |
|---|---|---|
| Sender | One client sent x and then y, and x was delayed | Another client sends x now, and has not learned of B |
| Needs | x must not be acknowledged | x must be forwarded. After a rejection, librdkafka can send its next batches to B before the retry |

Both clients can share an address and a client ID. A broker that rejects in both keeps the order only of producers with `retries=0`.

## Outdated metadata: narrowed

The limit was "a client goes back to an earlier leader", at any time. A leads again after B. x reaches A, and y reaches B at most 100 ms later.

| | History 1 | History 2 |
|---|---|---|
| Sender | It sent y to B, learned of A, and sent x. y took longer | It sent x to A, adopted B from an outdated Metadata response, and sent y |
| Needs | y before x, which a handover promises | x before y |

A Produce request has no leader epoch, so the requests and their times are equal. Release 0.4.0 held x for the same flush, by its design, and did not list the case.
After more than 100 ms, history 1 is outside the promise, and storing y first is [a known issue](../bugs/outdated-metadata-passes-a-held-batch.md).

## Brokers of earlier releases

The upgrade's exception had been widened to 0.4.0 without a failing case. `HandoverBarrierTest.brokersOfProtocolVersion4KeepTheOrder` covers a handover at that protocol version, and a tester's rolling upgrade with three libraries had no reordering or duplicate. Only the promise about faults is new, and needs 0.5.0.

Three further upgrades on busy cores had two reordered records, both of an intermittent kafka-python producer. Two rolling restarts of 0.4.0 alone had three such producers with reordered records.
In each case with a client log, the idle producer had not noticed that the stopped broker had closed its connection. It wrote several batches to it, got a reset, and retried them. No broker had seen those batches, so this is the limit of a broken connection, whose row now names it.

The exception for 0.3.0 is that of release 0.4.0, and stays. A former leader of 0.3.0 fails an appended batch with `NOT_LEADER_OR_FOLLOWER`, which librdkafka retries even with `retries=0`, and no later release can change that.
The other direction would need that release's forwarding again, whose identical batches got the wrong offset. It would serve only one half of an upgrade that skips a release, so it was not built.

## librdkafka at a handover: narrowed

The argument was that librdkafka ignores `throttle_time_ms`, so it would stay on the former leader. It does refresh its metadata when a connection closes, and
the close needs no idle connection: the broker stops taking requests. A close also fails all pending requests at once, and librdkafka requeues them in order.
So its batches are now [forwarded](acknowledged-forwarding.md). A [leader hint](../bugs/reordering-on-overloaded-cores.md) later replaced the close.

It stands if librdkafka learns of the leader for another reason while a batch waits for the close, or is rejected because its forwarding failed. It then sends later batches first.
Its retry is built anew, so no announced checksum matches. Never closing would avoid the first case, but adds 20 ms to every request for up to 5 minutes.
