# A small `segment.bytes` got healthy disks marked as degraded

A tester (a model) sent 30 MB/s to a topic with `segment.bytes=1024`, and all three directories were degraded.

**Cause.** A flush writes one segment, and a log runs one flush at a time. So its committed data filled the directory's memory.

**Fix.** A segment may hold a sixteenth of the log's unflushed bytes, up to one flush run. Refusing small values was rejected, because existing topics have them.

**Tests.** `RetentionSizeTest.tinySegmentsGrowWithTheBacklog`.

**Cost.** Under such a load, segments exceed a `segment.bytes` below 2 MiB. The topic still creates files as fast as the disk allows.
