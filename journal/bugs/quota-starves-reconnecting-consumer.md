# A saturated quota starved a consumer with short timeouts

**Found by** a tester (a model), with real processes.

**How it showed.** Six kcat consumers saturated a quota of 1 MB/s. A seventh with the timeouts of `deploy/clients` got no record in 60 s. On 0.2.0 it got 9,760.

**Cause.** Since the [fix for new connections](limits-11-new-connections-bypass-quota.md), a first Fetch got no records during a deficit. The second one timed out in the mute and the client reconnected, so every answered Fetch was a first one.

**Fix.** Each connection's first response with records is also charged to the quota's second bucket. During a deficit, a first Fetch may take half of that bucket's balance. A reservation does not help here, because the client closes the connection before it is due. The seventh consumer now got 4,800 records and the others 10,736 to 12,688. Short-lived consumers still read as much as one long-lived consumer.

First responses that had passed no deficit could still keep that bucket empty. They are no longer charged to it while a refused consumer is unserved.
Never charging them was rejected: by calculation, a sequence of short-lived consumers would get one more response beyond the rate.

**Tests.** `QuotaTest`: `reconnectingConsumersShareTheRateDuringTheDeficitOfOthers`, `reconnectingConsumerGetsRecordsWhileOtherFirstFetchesUseTheirRate`.

**Cost.** Such a consumer gets less than an equal share. All first fetches that arrive during a deficit compete for [half of the rate](quota-first-fetches-starve-consumers.md)
by their arrival time, because nothing identifies a consumer across its connections.
