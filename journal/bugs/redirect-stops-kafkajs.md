# A KafkaJS consumer with a rack stopped for 5 minutes after a leader change

A tester (a model) handed a partition over and killed the new leader. In a second variant, the new leader had been down when the consumer started.

**Cause.** The [redirect without an error](clients-6-disk-stall-stops-follower-reader.md) went to every client with a rack. KafkaJS then keeps that broker for
5 minutes, whatever Metadata says. It also refreshes no metadata, and fetches only from brokers that it knows.

**Fix.** A client without leader epochs is redirected only if it already prefers this broker: it has read the partition from it as a follower, or has returned
after an error. Otherwise it gets `NOT_LEADER_OR_FOLLOWER`. The two variants then resumed after 9 s and 4 s.

**Rejected option.** An error before every redirect. KafkaJS rejoins its group first, and a stopping follower may be gone before it returns.

**Tests.** `FetchRedirectTest`.

**Cost.** KafkaJS with a rack rejoins its group at a leader change, as it does without one.

**Open.** By the client's source, it still waits for those 5 minutes if its preferred replica crashes, or is a broker that it does not know. That also holds on Kafka with a replica selector.
