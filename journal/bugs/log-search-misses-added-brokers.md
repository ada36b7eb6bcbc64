# A log search elected outdated logs if the lost entries had added brokers

**Found by** a tester, which is a model. Two brokers that had registered after the backup held the last records as substitutes. They started three seconds after the others, or were refused above the accepted version. 100 of 400 acknowledged records vanished, and new ones got their offsets.

**Cause.** The search waited only for the brokers of the restored metadata. Its minimum number of logs was meant to cover the others, but outdated logs met it.

**Fix.** Each directory stores the IDs of the registered brokers in its identity file, and keeps unregistered ones while logs are retained or searched. A broker reports them with its search, which waits for all of them, and for any broker that the active controller has refused. `recovery.election.wait.ms`, which had the same effect, no longer ends a search.

**Tests.** `MetadataLossIT.logSearchWaitsForBrokersThatTheLostEntriesRegistered`, `LogSearchTest`, `RecoveryTest.knownBrokerIdsSurvivePowerLoss`. Neither the simulator nor the models in `spec/` lose committed metadata.

**Cost.** One write of the identity file when a broker is added or unregistered. A search needs a forced election if an added broker is gone, or if a stopped broker has missed the unregistration of another.

**Limit.** The IDs are written in the background, since no disk may delay metadata. A search does not wait for a broker whose ID is on no disk that answers. That includes disks of a broker that followed the restored controllers before the acceptance, which is possible only if it had written nothing since the backup. `LogSearchTest.electsTheLogOfALateBrokerThatNoDiskKnows` is expected to fail.

**Later.** [Fixed in 0.4.0](../decisions/ambiguous-elections.md).
