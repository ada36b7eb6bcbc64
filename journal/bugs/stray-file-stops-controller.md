# A copy beside a controller's open segment caused an internal exception

**Found by** a tester (a model), with `log_inprogress_N.bak`.

**Cause.** Ratis loads that name as a second open segment, which the recovery had not checked.

**Fix.** The controller refuses to start, names the file and changes nothing.

**Test.** `LogRecoveryTest.rejectsACopyOfTheOpenSegmentByName` fails without the fix.

**Cost.** None.
