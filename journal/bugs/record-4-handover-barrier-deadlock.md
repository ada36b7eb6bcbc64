# Leader moves deadlocked the handover barrier for 15 s

**Found by** a tester (a model). Five Java producers without idempotence waited 15 to 30 s while leaders moved four times per second, without a fault.

**Cause.** A flush captured the held batches of a former leader once. After that broker's re-election, those batches waited for a flush of the requester, which waited for them.

**Fix.** [The new barrier](../decisions/handover-barrier.md) gives each batch a fixed ingress epoch, and a flush waits only for lower ones. The longest wait in 353 rounds of moves was 2.6 s.

**Tests.** `HandoverBarrierTest.flushesOfAlternatingLeadersDoNotWaitForEachOther`. The check `forwarding-flush-awaits-all` of `spec/` deadlocks without the rule.

**Cost.** See the decision. At that rate of moves some batches are rejected, and their retries can follow later sends.

**Long waits remain on saturated cores.** At a load average of 70 on 32 cores, one run of `ff8c1bbc` failed with a wait of 22.6 s. Two more had 3.5 and 9.0 s, beside 4.8 and 10.6 s for `09547091`. They were not traced.
