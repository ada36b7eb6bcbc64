# A retransmitted admin request overwrote a later decision

A tester (a model) dropped the packets between `kafka-configs` and one healthy broker for 31 s. The tool timed out and exited. TCP later delivered its `retention.ms=1000`, which deleted acknowledged records.

**Cause.** The broker drops the request of a closed connection, but after a retransmission timeout the congestion window is one segment. The close follows one round trip after the request.

**Fix.** A request can be as old as its connection's previous response, so it first carries the metadata version of that moment. If the controller finds a later change of the same resource,
the broker repeats the request with its current version only after 500 ms, or the length of the silence if that is shorter, and only if the client is still connected. DeleteRecords has no version, and always waits.

**Failed attempt.** Waiting 100 ms before every change delayed plain use, and two tests of the request pipeline noticed.

**Rejected.** Refusing such a request would be exact, but librdkafka does not retry admin requests, so plain use would fail. Kafka's requests carry no time and no epoch, and the protocol has no way to ask the client.

**Tests.** `DelayedAdminRequestTest.dropsRetransmitted*`, `OffsetQueryTest.retransmittedDeletionHasNoEffectIfItsCloseFollowsOneRoundTripLater`, and a mutation.

**Cost.** Up to 500 ms for DeleteRecords, and for a change on a connection that was silent during another change of its resource, a fencing or a controller election.

**Still open.** A close that is later than that, or a client that stays connected after its timeout: `dropsRetransmittedRequestWhoseCloseIsLostForASecond`.
Until that close, the broker's input equals that of `acceptsRequestOfAnIdleConnectionThatStaysOpen`, which must succeed. A longer wait only moves the limit, and the kernel's receive time follows the network's delay.
