# Leader moves deadlocked the handover barrier for 15 s

**Found by** a tester (a model). Five Java producers without idempotence waited 15 to 30 s while leaders moved four times per second, without a fault.

**Cause.** A flush captured the held batches of a former leader once. After that broker's re-election, those batches waited for a flush of the requester, which waited for them.

**Fix.** [The new barrier](../decisions/handover-barrier.md) gives each batch a fixed ingress epoch, and a flush waits only for lower ones. The longest wait in 353 rounds of moves was 2.6 s.

**Tests.** `HandoverBarrierTest.flushesOfAlternatingLeadersDoNotWaitForEachOther`. The check `forwarding-flush-awaits-all` of `spec/` deadlocks without the rule.

**Cost.** See the decision. At that rate of moves some batches are rejected, and their retries can follow later sends.
