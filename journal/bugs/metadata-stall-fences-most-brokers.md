# A controller whose metadata reached a third of the brokers fenced the others

A tester (a model) found it by reading. A test with large messages dropped to two of three live brokers confirmed it. It was not run on real processes.

**Cause.** [A broker counted as stalled](history-5-leader-without-metadata.md) once a quarter of the brokers were ahead of it.

**Fix.** Half of the unfenced brokers must be ahead.

**Test.** `MetadataStallTest.nobodyIsFencedIfMostBrokersReceiveNoMetadata`.

**Cost.** While most brokers receive no metadata, they keep serving their partitions, but one that is elected does not learn of it until the fault ends.
