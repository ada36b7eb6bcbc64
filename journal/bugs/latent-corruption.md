# Corruption could stay latent for longer than the retention

**Found by** a model, by reading.

**How it showed.** A scrub pass over 19 TB took 6.6 days at the default rate, so with three days of retention some data was never verified. Until it is found, corruption counts as the one lost disk.

**Cause.** The default rate did not depend on the directory's size.

**Fix.** Unless the rate is set, `ScrubPacer` raises it to what the sizes and retentions of a shard's logs need. Each shard has its own rate, because one with little data
would spend a shared rate on repeated passes. The shortest retention was rejected as the length of a pass: one small topic would set the rate for terabytes.

**Test.** `ScrubTest.defaultRateVerifiesAFullDirectoryWithinTheRetention`. It divided two constants, and now times a pass over a scaled-down directory.

**Cost.** A directory that stores more than 30 MB/s reads 1.1 times that rate, at the lowest weight of the background budget. The effect on latency was not measured.
