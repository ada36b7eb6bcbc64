# The simulator's test reached a move for load only by chance

**Found by** a run of the unit tests. `ClusterSimulatorTest.movesKeepAllRecordsAndReplicas` failed, because none of the `BALANCING` seeds 1 to 20 reached `controller.move_for_load`.

**Cause.** The test, not the balancer. Half of the seeds disable leader balancing, and with it all moves for load. Half of the topics have a producer without idempotence,
which keeps their leaders. A run has few partitions, and the operator's requests pin them or suspend the planning for load. Any change of the code changes the schedules.

| Code | Scenario | Seeds | Seeds with a move for load | Moves for load |
|---|---|---|---|---|
| b8e30c31 | `BALANCING` | 1 to 100 | 15 (of the first 20: 3 and 7) | 26 |
| 2f809e88 | `BALANCING` | 1 to 100 | 16 (of the first 20: none) | 29 |
| With the fix | `LOAD_BALANCING` | 1 to 40 | 35 | 129 |

At 15% per seed, 20 independent seeds miss the probe in 4% of the schedules. The first guess was wrong: the new handover barrier's report of producers without idempotence does not reduce the moves.

**Fix.** The scenario `LOAD_BALANCING` has the same faults and checks without those obstacles, and `movesForLoadKeepAllRecordsAndReplicas` requires the probe of 8 seeds.
`BALANCING` keeps its seeds, its workload and its other assertions. Each test of the class now counts only its own probes; before, an earlier test in the JVM could satisfy it.

**Cost.** Eight more seeds in the unit tests.
