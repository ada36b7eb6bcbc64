# A stopping broker did not wait for a paused producer

**Found by** an integration test.

**How it showed.** `GracefulStopIT` failed once on busy cores with "Broken pipe", in its writes after the broker had closed its output. That shutdown took 896 ms.

**Cause.** The broker waited only 500 ms for a client to close its end. A pause of the client gives the same failure; that the test's JVM paused in that run is inferred. A real producer would then retry those batches in reverse order.

**Fix.** The broker waits for up to 4 s.

**Test.** `GracefulStopIT` now pauses for 800 ms before it writes.

**Cost.** A stop takes 3.5 s longer if a Java client leaves a connection unread on which it has not fetched.
