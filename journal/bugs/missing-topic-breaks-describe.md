# kafka-python's describe_topics raised ValueError for a missing topic

**Found by** a tester (a model). `describe_topics(["orders", "missing"])` raised `31 is not a valid ACLOperation`, and returned neither topic.

**Cause.** Metadata set the requested authorized operations only for topics without an error. The others kept `Integer.MIN_VALUE`, which kafka-python decodes as a bit set.

**Fix.** Every topic gets them. They follow from the name and the client's own ACLs, so they do not reveal whether the topic exists.

**Test.** `MetadataTest.setsTheRequestedOperationsOfTopicsWithAnError`. No cost.
