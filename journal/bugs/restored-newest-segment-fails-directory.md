# A read-only newest segment failed its directory

**Found by** a tester, which is a model, who restored the segment as root with mode 0644 while the broker ran.

**Cause.** The next flush appended to that file, and the next checkpoint opened it for writing in order to sync it.

**Fix.** A flush that is denied access to an existing segment is repeated in a new one, with a warning that names the file. A sync opens the file read-only, and syncs the volume if that is denied too.

**Test.** `RestoredSegmentTest`. With a real broker that ran as `nobody`, the directory failed before the fix; afterwards all 32,000 records were written and read.

**Cost.** One more segment.
