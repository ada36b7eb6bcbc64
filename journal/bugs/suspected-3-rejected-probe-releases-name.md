# A refused probe released a deleted topic's name

A tester (a model) separated a whole ISR with a rejecting firewall, and deleted and recreated its topic. Both topics then served under one name.

**Cause.** `TopicTombstones` took a refused connection as proof that the broker's process had ended. A firewall or a blackhole route gives the same error.

**Fix.** No probe releases a name. A member of each ISR must apply the deletion, which a restart does, or be unregistered. The distinction between certain and
uncertain probes is gone, with the retry that served it. A refusal still fences at once, which is safe for a running broker.

**Test.** `TopicRecreationTest.rejectedProbeDoesNotReleaseTheNameButARestartDoes`. It replaces a test that required the wrong behavior.

**Cost.** While any broker is down, a recreation waits 1.5 s. If a whole ISR is down, as with one replica on a stopped broker, it is refused until a member returns or is unregistered.
