# During a move, a cut-off rack kept its clients

A tester (a model) cut a rack off while a replica moved within it. librdkafka clients of another topic made no progress for 40 s.

**Cause.** Isolation required that no peer answers, and the move made the rack's two brokers peers.

**Fix.** Both brokers are now in a [minority](../decisions/network-minority.md).

**Tests.** `ImpairmentTest.peersThatAreCutOffTogetherFormAMinority`. In one run of the reproduction, the longest gap was 2.3 s for the producer and 2.2 s for the consumer.

**Cost.** See the decision.
