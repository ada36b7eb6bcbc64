# SIGTERM during start-up gave exit code 143

**Found by** a tester (a model). On a busy machine, brokers and controllers exited with 143 until 0.8 to 1 s after their start. The docs promise 0, and systemd marks a unit with 143 as failed.

**Cause.** The shutdown hook was added only after the arguments and the configuration were parsed and the node was created.

**Fix.** `main` adds the hook first, and removes it before any other exit. No Java code can handle a signal before `main`, so the JVM's own start still
ends with 143. Nothing is open by then, and the systemd unit accepts that code. A launcher that stays as the JVM's parent was rejected, because SIGKILL would not reach the node.

**Test.** `NodeLifecycleIT.sigtermWhileReadingTheConfigurationExitsWithCode0`.

**Cost.** None.
