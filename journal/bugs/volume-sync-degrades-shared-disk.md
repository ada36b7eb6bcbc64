# A checkpoint of many files can degrade a healthy, shared disk

**Open.** The reproduction of `limits-10-small-segments-degrade-all-disks` failed 3 of 7 runs on 0.5.0, and 0 of 6 on 0.4.0, beside other programs that wrote to the same volume. In four alternating runs each, both passed.

**Cause.** The one traced failure waited over 3.1 s in `syncfs`, which a checkpoint calls above 1,024 files, and which also waits for other programs' writes. The call, its threshold and the file counts are those of 0.4.0, so this is probably no regression, but that is not proven.

**No fix yet.** Syncing each file took 16 s for 6,000 files. Exempting the call from the stall check would hide a hung disk. It has no test.
