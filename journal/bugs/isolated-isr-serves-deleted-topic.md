# An isolated ISR acknowledged writes after the deletion of its topic had succeeded

A known issue, from a review by a model. On real processes, DeleteTopics succeeded and the isolated leader then acknowledged a write.

**Cause.** An ISR cannot tell its isolation from an outage of the controllers, so it keeps serving. The response to DeleteTopics waited only for the unfenced brokers.

**Fix.** The response waits for the release of the topic's name: every broker has applied the deletion, or one member of each ISR did 1.5 s ago. If a whole ISR is
unreachable, that topic's result is `REQUEST_TIMED_OUT` and names the brokers. Stopping such an ISR was rejected, because an outage of the controllers would then stop every partition.

**Tests.** `TopicRecreationTest`: `acknowledgesNoDeletionWhileAnIsolatedIsrMayServeTheTopic` and `acknowledgesTheDeletionAfterTheReadLeaseOfAnIsolatedLeader`.
The simulator checks that no leader has a read lease after a successful deletion.

**Cost.** A deletion takes 1.5 s while any broker is down, and reports an error if all members of an ISR are down.

**Limit.** After that error the other brokers no longer list the topic, so a second DeleteTopics reports it as unknown while the ISR may still serve it.
