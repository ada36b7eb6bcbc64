# A timed-out request behind 150 large admin calls deleted records

**Found by** a tester (a model), with librdkafka and no fault.

**Cause.** Only a suspension of reads above 1 s started [a backlog](large-request-loses-its-age.md). Input that had waited through several shorter ones counted as new.

**Fix.** Any suspension starts one, if input is read directly after it and that read or the previous one fills its buffer.

**Test.** `SocketBacklogTest.shortSuspensionsAddUpIfInputWaitsAfterEach` fails without the fix.

**Cost.** [A constantly busy admin connection](busy-connection-keeps-backlog-age.md) can look old without an earlier pause.
