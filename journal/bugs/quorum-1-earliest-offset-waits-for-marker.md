# A leader without enough members never reported its log start

A tester (a model) found it on real processes. No new consumer could start, although the records were readable.

**Cause.** The leader began to track its initial log start only when its epoch marker committed. So the rule that commits a start within the metadata's deleted prefix never applied to it.

**Fix.** It is tracked from the election, and counts as replicated only with the marker, as before. If a client waits for it and the marker has not committed after 500 ms, the leader stores it in the metadata, which also covers a start that retention has raised.
Without that delay, every election with a waiting client would write to the metadata.

**Test.** `LogStartTest.leaderWhoseMarkerCannotCommitShowsItsLogStartThroughTheMetadata`.

**Cost.** The start is known after one read lease. One that is not in the metadata yet needs a controller.
