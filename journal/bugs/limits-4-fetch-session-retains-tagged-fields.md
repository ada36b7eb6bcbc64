# Fetch sessions retained unknown tagged fields

**Found by** a tester (a model), with real processes.

**How it showed.** Incremental fetches with a tagged field of 4 MiB per partition ended a 2 GiB broker.

**Cause.** The session kept each decoded partition, including its unknown tagged fields, and charged 256 bytes for it.

**Fix.** `RequestReader` skips unknown tagged fields in every request and header, so no state can retain them. Sessions charge names outside Latin-1 at two bytes per character.

**Test.** `RetainedHeapTest.fetchSessionRetainsNoTaggedField`.

**Cost.** None measured.
