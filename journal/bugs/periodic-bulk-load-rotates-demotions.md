# Each burst of a periodic bulk load demotes a healthy broker

**Open. Found by** a tester (a model), as a regression of `55f87448`.

**How it shows.** Bursts of 12 s with pauses of 15 s caused 5 and 6 demotions in 110 s, against 1 and 3 before that commit. No record was lost.

**Cause.** `LoadDelay` ends its exemption in each pause of over 10 s.

**Not attempted.** A longer exemption would again hide a real fault after the load, which `faultIsDemotedAtOnceAfterALinkDelayThatMovedHasEnded` forbids.

**Test.** `ImpairmentTest.periodicLinkDelayOfTheLeaderDemotesAtMostOneBroker`, expected to fail.

**Later.** [One demotion rule](../decisions/demotion.md) has replaced the demotion rules and tests of this entry.
