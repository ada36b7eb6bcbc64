# An unchecked exception in one directory's recovery stopped the broker

**Found by** a tester, which is a model, by reading.

**Cause.** `DirectoryOpener` continued only after an `IOException`. Replay reports invalid content with a valid checksum by an unchecked one.

**Fix.** Any exception takes only its directory offline, and is logged with its stack trace.

**Test.** `DirectoryOpenerTest`. The simulator relied on the exit to notice such a bug, and now checks that every directory opens unless it had an I/O error or timed out.

**Cost.** None.
