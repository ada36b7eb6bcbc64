# The documented MirrorMaker file did not copy records above 1 MiB

A tester (a model) noted it by reading. With a record of 2 MiB on Kafka, MirrorMaker's task failed with `RecordTooLargeException`.

**Cause.** The file copied each topic's `max.message.bytes`, but left the producer's `max.request.size` at its default.

**Fix.** The file raises `max.request.size` and `buffer.memory` above the highest `max.message.bytes`.

**Tests.** `FrameworksIT.mirrorMakerMovesTopicsAndAGroupFromKafka`.

**Cost.** Each MirrorMaker task can buffer 70 MB instead of 32 MiB.
