# A raised `log.retention.ms` did not reach existing topics

A tester (a model) restarted the only broker with `log.retention.ms=-1`. Its topic still deleted records after 5 s, and DescribeConfigs named a broker setting as the source.

**Cause.** A topic stored the creating broker's defaults for good, and no controller knew the current ones.

**Fix.** A registration carries the broker's topic defaults. In the same entry, `BrokerDefaults` raises each topic's four retention settings to the longest default of any
registered broker. The topic keeps its creation defaults beside them, so a temporary increase can be undone. DescribeConfigs compares with the answering broker's file, and
shows any other value as the topic's own; deleting it restores the current default.

**Rejected.** Following every default as Kafka does would delete records at the upgrade, in a cluster that lowered a default for new topics as 0.2.0 documented.

**Tests.** `BrokerDefaultsTest`, and `AdminTest.describesADefaultThatThisBrokerDoesNotHaveAsASettingOfTheTopic`.

**Cost.** Two optional fields in the metadata. One broker with a longer default, even a stopped one, lengthens the retention of all topics without an override. A controller of an earlier
release drops the field, which caused [a later bug](upgrade-reverts-raised-retention.md).
