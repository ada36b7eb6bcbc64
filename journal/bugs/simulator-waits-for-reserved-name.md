# `PERMANENT_LOSS` waited for a name that only an operator can release

**Found by** seed 3404 of that scenario on `048edf7e`.

**Cause.** A topic was deleted while one partition's ISR was a single broker, which was then lost. That broker may still serve the topic without a controller, so the name stays [reserved](../../docs/internals/controller.md) until the broker returns or is unregistered. This is the known issue of `TopicRecreationTest.nameBecomesReusableAlthoughTheIsrNeverReturns`, and stays open: the controller cannot tell a lost broker from an isolated one.

**Change.** The simulated operator already forced the elections that wait for the lost broker. It now also unregisters that broker if a name is reserved for it, after removing it from partitions that are on all brokers. No check changed, so the topic must be recreated and all clients must succeed within the same 60 s.
