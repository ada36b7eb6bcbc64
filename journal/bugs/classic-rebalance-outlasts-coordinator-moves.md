# A classic rebalance does not end while the coordinator keeps moving

**Open.** In a recorded run on c0c58fc1 (5 brokers, 229 faults in 684 s, and reassignments of the offsets topic), the
Java and librdkafka classic groups read nothing for the last 7 minutes. The two groups of the consumer protocol kept up.
No record was lost or skipped. An earlier run of 30 minutes on 15e8b61b had no such report.

**Likely cause.** In each group, a member closed during coordinator faults, so its LeaveGroup was probably lost and it
remained in the stored generation. A new coordinator gives each stored member a full session timeout, 45 s. The logs
show 32 and 27 starts of the same rebalance, at most 44 and 41 s apart, so that timeout could never expire. The load
ended 11 s after the last start, so the groups' recovery was not observed.

**To try.** Replicate the start of a rebalance and the members that have not rejoined, in cluster time, so that a new
coordinator continues their timeouts. It must not count time without a coordinator against a live member.
