# Substitutes exceeded a broker's replica limit

Found by a model. A broker at the limit that protects its heap still received substitutes.

**Cause.** Only admin requests checked `ClusterCapacity`.

**Fix.** `SubstitutePlacer` skips a broker at its limit, and counts the substitutes of the current pass.

**Tests.** `ClusterCapacityTest.brokerAtItsReplicaLimitGetsNoSubstitute` and `brokerGetsSubstitutesUpToItsReplicaLimit`.

**Cost.** If every spare broker is at its limit, a partition stays without a substitute. A pass that has a candidate counts all replicas once.
