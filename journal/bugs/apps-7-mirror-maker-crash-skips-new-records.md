# MirrorMaker's crash after the cutover made a group skip new records

**Found by** a tester (a model). A group got none of 100 new records. Another run copied 135 records twice while brokers were killed and paused, without a crash of MirrorMaker.

**Cause.** MirrorMaker stored its position once a minute, and its producer was not idempotent. After a restart it copied records again behind the new ones, and raised the group's offset to their end.

**Fix.** The migration's file enables exactly-once support. The cutover stops MirrorMaker, and a later stage excludes the moved topics and groups.

**Test.** `MigrationIT` kills MirrorMaker at the cutover, writes to both clusters and starts the next stage.

**Cost.** The copies contain transaction markers, so their end offsets exceed their record counts.
