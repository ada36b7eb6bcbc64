# One long poll blocked other fetches

**Found by** a model, by reading.

**How it showed.** In the test below, a wide Fetch with a wait of 60 s delayed another connection's Fetch for that time.

**Cause.** One request may reserve twice the pool, and kept that while it waited for records.

**Fix.** A Fetch that starts while `fetch_heap` is exhausted waits for at most 500 ms. Long polls can therefore hold only less than the pool, and other requests are admitted.

**Test.** `RequestHeapTest.longPollDoesNotKeepThePoolExhausted`.

**Cost.** Such a consumer polls more often.
