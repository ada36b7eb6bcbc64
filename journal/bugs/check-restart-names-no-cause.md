# `check-restart` refuses without naming the demoted replica

**Open.** In a rolling restart of 60 brokers, 11 never passed `broker check-restart`. One refusal listed 89 partitions such as
`leader 2, replicas [2, 4, 6], ISR [2, 4, 6], min.insync.replicas 2`, in which nothing looks wrong.

**Likely cause, not traced.** Broker 6 was demoted as slow, so it does not count as healthy, and the output does not say so. It has no test yet.
