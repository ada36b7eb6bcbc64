# Leads that nobody has traced

Developers and testers, who are models, saw or suspected these. None has a confirmed cause or a test.

| Area | Lead |
|---|---|
| Transactions | An aborted transaction of 20 MB delayed its partition for 14 s behind another partition's backlog, against 6.7 s when committed |
| | Untested on real processes: forced elections, corruption, power loss, the expiry of transactional IDs, Sarama. Simulated clients reuse no sequence |
| Tiered storage | Untested on real processes: power loss, an accepted loss of metadata, lost ranges during an upload, summaries of aborts over evicted records, a broker without store settings |
| Balancer | The simulator rarely relieves a directory: 100 seeds of `BALANCING` had 2 such moves |
| | Cancelling a reassignment during a replica's return still finishes the unwanted copy |
| Restore | Untested on real processes: the catalog after an accepted loss of metadata, TLS, SASL and damaged objects |
| Deferred writes | By reading, a healthy but nearly full volume never sorts or scrubs its deferred data |
| | A lagging reader may multiply the segment count. Small saturated volumes deferred late or never |
| Controllers | A full outage while only a joining voter has the joint entry is untested |
| | One librdkafka admin client that connected during the formation timed out waiting for a controller |
| | One restart of 200,000 partitions on a busy machine reached 94% in 90 s, against 77 s for all earlier |
| Audit log | It omitted a fencing, an expired session and cached denials, which is [fixed](audit-log-omits-events.md) |
| Groups | A member with a stored silence may get heartbeat errors while its offsets partition refuses writes |
| | A silent member never expires if every leadership of its coordinator is shorter than a fifth of its session timeout |
| Data path | One replay after a backlog of 8 GiB had a tail p99 of up to 3 s for six seconds |
| Tests | Controller tests that moved to quorum commit no longer run under `commit.rule=all`, and twelve classes run only under that rule. `rebalanceKeepsItsRackRepairsAfterACancellation` lacks its predecessor's competing moves |
| | The mutation `single-poll` survives. The test's 5,000 sockets probably fit into the one further poll that remains |
| | The mutation `consumer-epoch-start` survives. Its test's commit is applied without that rule too |
| Models | The rule that the last of three racks refuses writes is only in the simulator, because no model has racks |

## From the testers of 0.5.0's fixes

All testers were models. Each of these was seen without a case that repeats it.

- A broker reported and repaired three corrupt ranges during a sort, after power losses but without injected corruption. Six further runs did not repeat it. The harness remains a suspect.
  A later reading found no cause in `CopyFileWriter`, `SharedFileWindow`, `SegmentScanner`'s `keptBytes`, `ExtentQueries`, `SegmentVerifier` or the WAL's batch locations.
  The reports came 38 s after the directory had become healthy, which also resumes the scrub. Two ranges had 132 KB, about one index interval, which suggests a failed scan of the segment file rather than of a reference.
- By reading: a pass may rewrite a segment that exceeds the free space of a directory that is not yet full.
- Replaying 1,200 cold partitions delayed the same consumer's live records by 3 to 8.6 s, against 0.9 s on 0.4.0. The tester's control failed too.
- One client stalled for 55 s in a recorded fault run, and about 77 other reports of stalled clients on saturated cores were not examined. Two runs had librdkafka OffsetFetch errors during overlapping faults.
- kafka-python's transactional producer hung once after all brokers were killed. Two offset reads of Java's `Admin` came back empty under faults, probably for `UNSTABLE_OFFSET_COMMIT`.
- Weaker tests: `SlowBrokerSelectionTest` does not check the interval of ten minutes, `PacingIntervalTest` checks no value between 0 and the cap, and no test restores a topic after a forced election that imported its uploads. `StressIT`'s seed never selects the third group of loads.
