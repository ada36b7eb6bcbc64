# Topic changes failed during an upgrade

A tester (a model) upgraded brokers whose files had `log.cleaner.delete.retention.ms`. No topic could be created until the last node was upgraded. A topic that got `compression.type=zstd` at
cluster version 1 could not be changed under an old controller.

**Cause.** Brokers sent every default at any cluster version, and the gate listed only compaction's settings instead of everything that 0.1.0 refuses.

**Fix.** `TopicSetting.isSupported` lists what 0.1.0 accepts. At version 1, brokers and controllers omit the other defaults, and the controller refuses the other settings when they are newly set.

**Tests.** Two in `ClusterVersionTest`. The upgrade tests now create and change a topic after every restart, and run in CI from both releases.

**Cost.** A topic that is created at version 1 lacks the newer defaults, like one that 0.1.0 created.
