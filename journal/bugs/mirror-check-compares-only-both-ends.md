# `mirror check` passes for a copy that differs between its ends

**Open.** It was a known issue without a test, and a model wrote one.

**Symptom.** The check reports no problem although the second of three records differs.

**Cause.** It compares only both ends of each log.

**Test.** `MirrorCheckIT.reportsACopyThatDiffersBetweenItsEnds` is expected to fail.
