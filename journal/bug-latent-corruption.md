# Corruption can stay latent for longer than the retention

**Found by** a model, by reading. It is open.

**How it shows.** A scrub pass over 19 TB takes 6.6 days at the default rate, so with three days of retention some data is never verified. Until it is found, corruption counts as the one lost disk.

**Cause.** The default rate does not depend on the directory's size.

**Attempt.** [Charging stored bytes](bug-storage-8-scrub-rate-counts-uncompressed-bytes.md) made a pass as short as documented. A default that grows with the directory was not built: it needs at least 74 MB/s of reads there, and only shortens the window.

**Test.** `ScrubTest.defaultRateVerifiesAFullDirectoryWithinTheRetention` is expected to fail.
