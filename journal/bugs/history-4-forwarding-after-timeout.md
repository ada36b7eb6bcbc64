# A resumed broker forwarded timed-out batches

A tester (a model) paused a leader for 36 s. After the producer had closed, four old records were appended and became the key's last values.

**Cause.** A request's age counted from its dispatch, so one that had waited in the socket looked new. The close of the connection was not checked, and with
`acks=1` the timeout was 60 s instead of the client's.

**Fix.** A batch is forwarded only while its connection is open, 20 ms after its arrival, and within the client's own timeout. It is not forwarded
after a pause of the broker or of the connection's reading, since the close may be queued behind it. The forwarder first probes the leader's clock, and
the leader refuses a batch that is more than 1 s older than that. Within that second it also refuses one whose retry it has already accepted.

A stopping broker still forwards the batches that cross its own close, because the client closes in reaction and retries them.

**Failed attempt.** The first version left the forwarder's queue allocated when the broker stopped, which the simulator reported as a leak.

**Remaining.** If the network delays a request past its timeout, and delivers the close more than 20 ms after it, the request is still forwarded.

**Tests.** `ForwardingTest`: `batchThatIsReadAfterAPauseIsNotForwarded`, `batchThatIsReadAfterReadingWasSuspendedIsNotForwarded`,
`batchIsNotForwardedIfTheCloseFollowsIt`, `batchThatFollowsItsRetryIsNotStored` and `batchThatWasDelayedAfterItsForwardingIsNotStored`.

**Cost.** The refusal of a forwarded batch comes 20 ms later. After a pause above 1 s, retries may be reordered. The probe needs protocol version 3.
