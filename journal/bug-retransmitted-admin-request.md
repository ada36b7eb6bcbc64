# A retransmitted admin request overwrote a later decision

A tester (a model) dropped the packets between `kafka-configs` and one healthy broker for 31 s. The tool timed out and exited. TCP later delivered its `retention.ms=1000`, which deleted acknowledged records.

**Cause.** The broker drops the request of a closed connection, but after a retransmission timeout the congestion window is one segment. The close follows one round trip after the request.

**Fix.** A retransmission needs a silence of at least 200 ms. A change that is read within 400 ms after such a silence waits 100 ms for the close. Kafka's requests carry no time and no epoch, and the protocol has no way to ask
the client, so nothing exact exists. Refusing every change on a connection that is older than the last decision would be exact, but librdkafka does not retry admin requests, so plain use would fail.

**Test.** `AdminTest.dropsARetransmittedRequestWhoseCloseFollowsOneRoundTripLater`.

**Cost.** A single admin change takes 100 ms longer. A stream of changes pays that only at its start.

**Still open.** A close that is later than that, or a client that stays connected after its timeout: `AdminTest.dropsARetransmittedRequestWhoseCloseIsLostAgain`. DeleteRecords does not wait.
