# `check-restart` refuses without naming the demoted replica

**Found** by a developer, a model. In a rolling restart of 60 brokers, 11 never passed `broker check-restart`. One refusal listed 89 partitions such as
`leader 2, replicas [2, 4, 6], ISR [2, 4, 6], min.insync.replicas 2`, in which nothing looks wrong.

**Cause.** Broker 6 was demoted as slow. With broker 2 down, every commit would have waited for it, so the refusal is right. But the partition's line did not show that state.

**Fix.** The line names the ISR members that are slow or stopping. The test is `NamedPartitionTest.summaryNamesTheDemotedMemberThatBlocksARestart`.
