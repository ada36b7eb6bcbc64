# One JoinGroup with many topic names ended the broker

**Found by** a tester (a model). A classic subscription of 15.8 MiB listed 3.1 million names, which the event loop decoded into a tree.

**Cause.** The limits of a request did not apply inside a member's metadata.

**Fix.** The parser rejects a list of more than 10,000 topics by its count. Such a member cannot join a group of the consumer protocol. A classic group
decodes each distinct list once, up to 100,000 names.

**Test.** `ProtocolMigrationTest.subscriptionWithTooManyNamesIsNotParsed`.

**Cost.** A classic group beyond either limit counts as subscribed to every topic, so its offsets neither expire nor can be deleted while it has members.
