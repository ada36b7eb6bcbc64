# `log verify` called an incomplete replica intact

**Found by** a tester (a model). A broker that was stopped during its backfill had 0 of 100,000 records, and the command printed `"intact":true` and exited with 0.

**Cause.** Ranges that were not copied yet went only to standard error.

**Fix.** They are listed as `absentRanges`, and the exit code is 3.

**Test.** `TailJoinIT.logVerifyReportsTheRangeThatWasNotCopiedYet` fails without the fix.

**Cost.** A directory with a temporary substitute, which never copies old ranges, also gets exit code 3.
