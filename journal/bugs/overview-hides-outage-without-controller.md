# Without a controller, the overview page understates an outage

**Open.** Found by a tester, which is a model: without controllers,

- two of three brokers killed gave "Degraded, Unavailable 0";
- a restarted broker that served nothing counted as healthy, and 11 of 36 groups vanished from the lag without a note;
- a stalled disk gave "3 of 3" and 0 stalls beside "stalled for 14.8 s".

**Cause.** `OverviewBuilder` assesses partitions and brokers from the last metadata, which no controller updates.

**Test.** `OverviewBuilderTest.clusterWithoutAControllerAndTwoOfThreeBrokersIsNotMerelyDegraded`, which is expected to fail. It covers only the first symptom.
