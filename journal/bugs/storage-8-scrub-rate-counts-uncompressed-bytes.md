# The scrub read compressed segments far below its rate

**Found by** a tester, which is a model.

**How it showed.** A pass over JSON telemetry took 14 times as long as documented.

**Cause.** A block was charged by its uncompressed size.

**Fix.** It is charged by its stored size, but at least a 64th of its content, which bounds the time of one step.

**Test.** `ScrubTest.rateCountsStoredBytes`.

**Cost.** The scrub decompresses as many times more data as the compression ratio.
