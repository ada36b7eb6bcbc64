# A broker at a new address exited if the session timeout was above 15 s

A tester (a model) found it by reading.

**Cause.** The controller answered `DUPLICATE_BROKER_REGISTRATION` until the silent predecessor's session expired, and the broker gave up after 15 s.

**Fix.** While the predecessor is silent, the answer is a retriable error that does not count.

**Tests.** `BrokerStartupTest.doesNotCallSuccessorOfUnresponsiveBrokerADuplicate`.

**Cost.** None known.
