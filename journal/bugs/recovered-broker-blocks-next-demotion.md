# A broker whose network had recovered blocked the next demotion

**Found by** a tester (a model).

**How it showed.** Broker 3 of three was cut off five times. After 10 s without a fault, leader 1 was cut off from its peers, and writes failed for 49.2 s.

**Cause.** A third of the brokers can be demoted as unreachable, and broker 3 counted until its doubled healthy period ended.

**Fix.** The early restoration of slow brokers also applies to unreachable ones, after 3 healthy seconds without doubling.

**Rejected.** Not counting recovered brokers would exceed the limit of a third.

**Tests.** `ImpairmentTest.reconnectedBrokerIsRestoredEarlyForTheNextDemotion` fails without the fix. `brokerWithLostPeersIsNotRestoredEarly` checks that demotions do not alternate.

**Cost.** A broker with an intermittent fault can be restored before its healthy period ends.
