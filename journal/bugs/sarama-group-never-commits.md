# A default Sarama group never stored an offset

A tester (a model) restarted a Sarama 1.22 consumer, which skipped 100 of 100 records. No error reached the application.

**Cause.** Sarama sends OffsetCommit version 1 unless a retention is set, whatever ApiVersions says. The broker closed the connection. The integration test read the records, and never checked the commit.

**Fix.** `OffsetCommitVersion1` decodes it as version 2, whose response is the same. It is not advertised.

**Test.** `StockClientsIT.saramaProducesIdempotentlyAndConsumesInAGroup` now checks the stored offset.
