# Packet loss in an idle cluster was exempt from demotion

**Found by** a tester (a model). After short faults on two successive leaders and 40 healthy seconds, a new fault was demoted after 73 s. It was a regression of [the rule for saturated links](saturated-link-rotates-leadership.md).

**Cause.** The exemption lasted 120 s although the delay had ended.

**Fix.** It ends once no broker has had the delay for 10 s. The tester's script then took 2.6 s.

**Test.** `ImpairmentTest.faultIsDemotedAtOnceAfterALinkDelayThatMovedHasEnded` fails without the fix.

**Cost.** A bulk load that pauses for 10 s demotes a leader again. Another tester counted 5 and 6 demotions in 110 s of such bursts, against 1 and 3.

**Still open.** The controller does not know the load on a link, so a fault that moves directly to a successor is exempt: `faultThatDirectlyFollowsALinkDelayThatMovedIsDemotedAtOnce` is expected to fail.

**Later.** [One demotion rule](../decisions/demotion.md) has replaced the demotion rules and tests of this entry.
