# Rolling upgrades

The first handshake accepted exactly version 1. A second release would have had to initiate with version 1 until a setting
said that every node was upgraded. Each connection now negotiates the highest common version, so no such setting is needed
for messages.

Metadata cannot be negotiated per connection, because every node replays the same entries. Added optional fields were
already skipped. An unknown record type, though, was reported as a malformed tag. Entries and snapshots now start with a
format version, which a reader checks first. A cluster-wide level that an operator raises, like Kafka's `metadata.version`,
was not built: with one format it has nothing to gate, and the next release can add its supported version to a broker's
registration as an optional field, whose absence means 1.

A controller treated a file of another format version as corruption, moved its directory aside and rebuilt from its peers.
A downgrade of all controllers would thus have left none with metadata. The checksum now covers the version, which tells a
newer file (refuse to start) from a damaged one (rebuild).

## The cluster version

Substitutes needed the level after all: a node of 0.1.0 skips the new optional fields and would count a substitute as a full replica.
The entries' format version is now the cluster version, so that node refuses them.

The plan above, a supported version in the registration, does not work. A controller of 0.1.0 drops the field when it writes or
rewrites the record, so a broker that was upgraded first would look old until its next restart. Registrations also say nothing
about standby controllers. The active controller instead connects to each node and reads the version that the handshake
negotiates, which needed no new message. It stops at the first old node, so a half-upgraded fleet costs few connections a second.

The version rises without an operator, since a level that nobody raises leaves the protection off. The price is that the last
upgraded node ends the possibility of a rollback; an operator who wants to wait keeps one controller on the old release.

`RollingUpgradeIT` runs both orders and a rollback against the real previous release.
