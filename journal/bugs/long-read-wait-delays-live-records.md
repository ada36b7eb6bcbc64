# A long wait for cold reads delayed a quick consumer's live records

**Found by** a model that read the code for a tester's lead. The lead itself had another cause.

**The lead.** With one object that returned 503, live records were once 2 to 4 s late, in 6 of 10 runs. A trace of every Fetch showed no long wait. The script restarts the broker, and its
producer was still in librdkafka's reconnect backoff. In six runs the largest delays of delivery were 4,117, 833, 2,874, 303, 1,474 and 2,532 ms, and those of the acknowledgments 4,136, 849, 2,888, 88, 1,498 and 2,529.
With `reconnect.backoff.max.ms=100`, the largest in six runs was 958 ms, on a saturated machine.

**Symptom.** After a read was evicted unread, a session waits up to 5 s for all of its reads, unless its client is quick and its *previous* response had live records.
So after one response without them, a stalled read delayed the next live record by 5 s.

**Fix.** Once a quick client's response has live records, it waits only for repeated reads, on which the progress rule depends (`FetchOperation.collectProgress`).

**Test.** `FetchProgressTest.liveRecordEndsAQuickConsumersLongWait`.

**Cost.** None was measured. The reads that such a response leaves behind stay cached for 500 ms, like those of any quick client.
