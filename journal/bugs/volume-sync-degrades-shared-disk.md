# A checkpoint of many files degraded a healthy, shared disk

**Found by** a tester, which is a model. The reproduction of `limits-10-small-segments-degrade-all-disks` failed 3 of 7 runs beside other programs that wrote to the same volume.

**Cause.** Above 1,024 files, a checkpoint calls `syncfs`, which also waits for other programs' writes. It ran on the background loop. One call took over 3.1 s, which counted as a stall, and no segment was flushed meanwhile.

**Fix.** The call runs on a thread of its own, whose delay is not monitored. If it has not returned after 500 ms, or an earlier one is still running, the checkpoint also syncs its files one by one, and ends when either way has finished.
A hung disk stalls those syncs, so it is still detected. A file that is written after the call's start stays unsynced.

Two simpler fixes were rejected. Always syncing each file took 16 s for 6,000 files. Only exempting the call from the stall check would hide a hung disk, and would still stop the flushes.

**Test.** `VolumeSyncTest`. Beside a `dd` that kept rewriting 8 GB on the same volume, the reproduction degraded all three directories before the fix, and none after it, in one run each.

**Cost.** One more thread per directory, which is mostly idle. The call still makes the kernel write the other programs' pages early.
