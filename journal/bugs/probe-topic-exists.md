# The load generator ended a run when its probe topic existed

**Found by** the first run with 60 brokers and random faults, on an overloaded machine. It ended after 76 s with `TopicExistsException`.

**Cause.** The controller created the probe topic once. The logs show brokers reconnecting to it in the next 400 ms, which fails a request in flight with the retriable `REQUEST_TIMED_OUT`.
The Java admin client repeats such a request itself. The generator gave a new name only to its own attempts.

**Fix.** The probe uses `createAbsentTopic`, like the run's other topics. Each probe has a new name, so its existence still shows a decision after the probe's start.

**Cost.** None.

**Test.** `TopicAdminTest` fails without the fix.
