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

There is only one release, so the tests simulate the next one with other version ranges and record declarations.
