# Connected producers without idempotence exhausted a leader's heap

**Found by** a tester (a model). 760 connected producers, each with one record in each of 3,000 partitions, ended a broker of a 1 GiB machine.

**Cause.** Two maps per partition had an entry per connection, of 90 bytes together, outside any pool.

**Fix.** The barrier's state is one bit per partition in the connection, and goes with it. A partition's bit is reused after its leadership has expired.
The leader remembers four connections per partition for the deferral of a handover. With 1,000 producers, 73 MiB were live; the control without open connections had 71 MiB.

**Tests.** `OrderedPartitionsTest`, `UnsequencedProducersTest`.

**Cost.** A fifth producer counts as connected for 10 minutes after its last batch, whether it is or not.
