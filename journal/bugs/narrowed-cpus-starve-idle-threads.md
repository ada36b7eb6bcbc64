# A broker stalled for up to 9 s after its CPUs were narrowed

A tester, a model, found this regression of the [idle scheduling class](../decisions/leader-move-latency.md). It narrowed a running broker from two CPUs to one, which four busy processes shared.

**Cause.** The affinity mask was read once. The lost CPU was idle, so the policy saw spare time, and a starved compiler thread delayed safepoints.

**Fix.** Each interval reads the mask, and a change ends the idle class.

**Test.** `JvmThreadSchedulerTest.idleTimeOfACpuThatTheProcessHasLostIsNotSpare`.
