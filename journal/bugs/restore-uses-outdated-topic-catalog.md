# While three brokers had no access to the store, the others' uploads became unrestorable

A tester (a model) cut the three lowest of six brokers off the store, as a zone's outage would, and restarted a leader elsewhere. None of its 1,000 evicted records was restored. A new topic was omitted with exit code 0.

**Cause.** Only those three export the topics, and a restore refuses an object of a leader epoch that the catalog lacks. The report's `completeTime` ignored the age of that catalog.

**Fix.** Every broker lists the catalog every 12 s, and exports it if it is older than the broker's metadata at the previous listing. `completeTime` is at most the catalog's time.

Letting all brokers export would store 60 copies of up to several MB every 10 s.

**Test.** `CatalogExportTest.anyBrokerReplacesACatalogOfTopicsThatHasFallenBehind`.

**Cost.** Two list requests per broker every 12 s. The catalog can be 24 s old before another broker takes over.
