# The later of two pipelined alterations was skipped

**Found by** a tester (a model).

**How it showed.** One connection sent a paused broker AlterConfigs `retention.ms=1000`, then IncrementalAlterConfigs `retention.ms=-1`. Another client set -1 through another broker 0.3 s later.
All three succeeded, and the value was 1000.

**Cause.** A regression of [the rule for overtaken alterations](timed-out-alteration-waits-in-broker.md). The first request overwrote the newer value, but `SettingWrites` kept that assignment and skipped the second.

**Fix.** An applied alteration removes the certainly newer assignments whose result it changes.

**Test.** `DelayedAdminRequestTest.appliesAlterationBehindAReplacementThatOverwroteANewerValue`, which failed without the fix.

**Cost.** Each applied request scans up to 16,384 assignments. Not measured.

**Left.** By reading, if the first request is in transit to the controller for longer than the second, an assignment can count as certainly newer than the second only, which is then still skipped.
