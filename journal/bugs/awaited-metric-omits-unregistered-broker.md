# The awaited-broker metric omitted unregistered brokers

**Found by** a tester (a model). After an accepted loss of metadata, a log search waited for a broker whose registration was lost. `cluster status`
named it, but `runflat_cluster_broker_awaited_partitions` summed to 0, so `RunflatBrokerAwaited` could not fire.

**Cause.** The metric derived the awaited brokers from the metadata image, which lacks that broker.

**Fix.** It uses the active controller's list for a log search, as `cluster status` does, and has a series for each awaited broker.

**Tests.** `MetadataLossIT.logSearchWaitsForBrokersThatTheLostEntriesRegistered` also checks the metric. It failed without the fix.

**Cost.** A scrape visits the open recovery elections on the controller's loop.
