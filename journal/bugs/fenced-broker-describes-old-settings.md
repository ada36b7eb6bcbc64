# A fenced broker describes old settings

**Symptom.** Pause a broker until it is fenced, alter a topic through another broker, and resume the first one with a DescribeConfigs request in its
socket. It returned the old value. DescribeAcls, DescribeClientQuotas, DescribeUserScramCredentials and ListPartitionReassignments read the same image.

**Cause.** An acknowledgment waits only for unfenced brokers, and a broker rejected requests only once it was isolated, 600 ms after its lease had ended.

| Option | Result |
|---|---|
| Require any valid lease | Free, but wrong: a fencing by probe does not end a lease, and a fenced broker gets leases too. Closing that gap delays every admin request by 1.5 s after a broker stops |
| Require the response to a heartbeat that was sent after the request | One round trip, but a deposed controller can send it |
| Require a lease that was granted after the request | Chosen. A lease is backdated to the quorum's last confirmation and needs the appended version, so reads are linearizable, also for unacknowledged changes |

**Cost.** The broker sends extra heartbeats, 20 ms apart, until the quorum's next confirmation, which comes every 100 ms. With three controllers, a request took 65 ms at the median and at most 123 ms, in 29 calls. Without a controller these APIs
are unavailable. Metadata and DescribeCluster must stay available then, which is a protocol limit.

**Tests.** `RequestOrderIT.descriptionOnAFencedBrokerIncludesAnAcknowledgedAlteration` and `IsolatedBrokerTest`. `LinearizabilityIT` reads through all brokers again.
