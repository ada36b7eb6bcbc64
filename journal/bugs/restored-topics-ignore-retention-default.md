# Restored topics ignored a raised default retention

A tester (a model) restored a topic, and set `log.retention.ms=-1` while consumers caught up. The records expired anyway.

**Cause.** The catalog merged the brokers' defaults into the topic's settings, and the restore set all of them on the topic.

**Fix.** The catalog names the inherited ones. The restore omits each that equals the new cluster's default, and keeps the others, so that a shorter default deletes nothing early. A catalog of 0.4.0 has no such names, and is restored as before.

**Test.** `RemoteRestoreIT` checks the source of `retention.ms`.

**The reverse.** The tester of this fix restored a topic with the built-in retention into a cluster with a lower default, which deleted the records. The built-in retention and cleanup policy now count as inherited settings too. The same test checks `retention.bytes`.
