# A broker that restarted just after a clock step deleted records

**Found by** a tester (a model), once, in a 30-minute fault run of `9fc65c50` with 18 clock steps.

**Symptom.** All clocks stepped forward by 10 days. Two seconds later, broker 2 restarted with damaged files, while the other eight nodes ran.
It led a partition again 9 s after the step, and its log start then rose to 2,947. Those records were under 20 minutes old, with a retention of 3 days.

**Cause.** Eight minutes earlier, all clocks had stepped forward by an hour and back, which raised the write times by an hour. A full outage then erased every node's record of that step.
A reported step protected only the write times near its origin, so the raised ones expired. A unit test with that sequence deletes the records too.

**Fix.** A step also protects the write times that it has skipped, if the stepped clock would have expired them at once.

**Failed attempt.** Protecting every write time above the origin made three other expirations late.

**Cost and limits.** Such records stay for one retention time after the step. A raised write time within one retention time of the step's destination is not protected, and can still expire early.
The fault run was not repeated, and no tester has seen the fix.

**Test.** `RetentionClockTest.writeTimeThatACorrectedStepRaisedSurvivesALargerStepDuringDowntime` fails without the fix.
