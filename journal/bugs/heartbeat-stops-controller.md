# One heartbeat stopped all decisions until a restart

The controller's fuzzer found it, and its target then skipped such heartbeats.

**Cause.** The highest version that any heartbeat had claimed stopped every later leadership of that process, because a repeated version could not be recognized.

**Fix.** [Branch IDs](controller-6-restored-controllers-delete-logs.md) recognize it. From cluster version 3, a leader stops only while the latest report of an unfenced broker is unknown to it, and then resumes in the same term. The fuzz target skips nothing.

**Tests.** `DivergedHistoryTest.oneHeartbeatWithUnknownMetadataStopsDecisionsOnlyBriefly`, `ControllerFuzzTest`.

**Cost.** A node that keeps sending such heartbeats in a broker's name still disrupts the controller.
