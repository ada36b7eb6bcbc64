# The documented migration dropped a topic's settings

A tester (a model) mirrored a compacted topic with unlimited retention from a Kafka cluster whose default sets `compression.zstd.level`. It arrived as a `delete` topic with three days of retention.

**Cause.** MirrorMaker copied the inherited setting, Runflat refused the creation, and MirrorMaker's producer then created the topic with the defaults. The page also did not say that MirrorMaker omits `message.timestamp.type`.

**Fix.** The page's file copies only a list of supported settings, which also covers settings of later Kafka releases. The procedure turns automatic creation off, so that a refused value stops the copy, and names the settings to add afterwards.

**Test.** `FrameworksIT.mirrorMakerMovesTopicsAndAGroupFromKafka`, whose compacted topic has that setting. No cost.
