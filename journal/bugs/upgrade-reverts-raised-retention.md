# A controller of 0.2.0 reverted a raised retention default

A tester (a model) raised `log.retention.ms` in a rolling upgrade, and let a controller of 0.2.0 be active for 15 s. The next controller lowered the topic's retention to that of its creation, which deleted all records.

**Cause.** The old controller rewrites a registration without the topic defaults, which it does not know. `BrokerDefaults` took a broker without them for one that asks for nothing.

**Fix.** No retention falls while any broker's defaults are unknown. A broker whose registration lacks its defaults repeats it, and the controller restores them and the heap size.
A raise on a broker that was upgraded before the controllers therefore takes effect with the first new controller.

**Tests.** `BrokerDefaultsTest.lowersNothingWhileABrokersDefaultsAreUnknown` and `reportsDefaultsAgainThatAControllerOfAnEarlierReleaseHasDropped`.

**Cost.** One request per broker and second while a controller of an earlier release is active.
