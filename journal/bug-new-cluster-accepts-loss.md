# A new cluster would accept a loss of metadata at its first failover

**Found by** a tester, which is a model, by reading the code. A controller test confirmed that the cluster forms; the failover was not run.

**Cause.** With `accepted.metadata.loss.version` left in the configuration, the first leader formed the cluster and ignored it. The next one would accept the loss, which stops every broker and suspends retention.

**Fix.** A leader with that setting and an empty log exits and names the setting.

**Test.** `DivergedHistoryTest.acceptedVersionPreventsTheFormationOfACluster`.

**Cost.** None.
