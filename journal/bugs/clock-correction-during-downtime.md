# The correction of a backward clock step during a broker's downtime deleted records

**Found by** a tester (a model), with libfaketime on real processes.

**How it showed.** All clocks step back four days. A broker restarts, and stamps 2,000 records with the wrong time. The clocks are corrected while it is down again.
Once it leads, it deletes all of them on every replica.

**Cause.** A node reported a forward step only when the time passed its own write times. Nodes that ran through the backward step had kept their higher write times, so for them the correction was no step.

**Fix.** `ClusterClock` also reports each step above the lowest time that it has voted for, since a node that started meanwhile may have used that time.
Each reported step protects the write times near its own offset, so `StepHistory` no longer lets it replace one with a distant offset.

**Failed attempt.** Letting the lowest step protect all later write times needs no second step, but delayed the expiry of correctly stamped segments.

**Tests.** `RetentionClockTest.reversalOfABackwardStepDuringDowntimeDeletesNothingEarly` fails without the fix. `writeFromBeforeABackwardAndALargerForwardStepIsNotDeletedEarly` guards the second part.

**Cost.** After a corrected backward step, a segment that is as old as that step can expire up to `retention.ms` late.
