# A broker that is cut off with most of its peers keeps its clients

**Open.** It was a known issue without a test, and a model wrote one.

**Symptom.** Three of nine brokers are cut off and fenced. One of them is neither isolated nor in a minority, so it keeps returning its last metadata.

**Cause.** `PeerMonitor` counts only the brokers that it probes. See [the decision](../decisions/network-minority.md).

**Test.** `ImpairmentTest.brokerThatIsCutOffWithMostOfItsPeersSendsItsClientsElsewhere` is expected to fail.
