# Under a lasting overload, a quota goes to expired requests

**Open. Found by** a tester (a model), after [the limit on pipelined first requests](pipelined-jobs-exceed-quota.md).

**How it shows.** Short-lived Java producers sent 3.5 times their quota. After 150 s none got an acknowledgment, while 14 KB/s of their records were stored.

**Cause.** By reading, `ClientSession.muteFirstProduce` mutes a request again without a bound, and the oldest connection passes first.

**Not attempted.** A refusal at the request's timeout could reorder the batches that are pipelined behind it.

**Test.** `QuotaTest.firstRequestsAreNotStoredAfterTheirDeliveryTimeout`, expected to fail.
