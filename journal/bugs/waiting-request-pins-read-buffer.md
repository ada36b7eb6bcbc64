# A waiting request pinned its read buffer

**Found by** a model, by reading.

**How it showed.** In the test below, two small requests behind a long poll held 1 MiB of direct memory.

**Cause.** Frames and unread input are slices of a read buffer, and only their own bytes are charged.

**Fix.** When a connection's turn ends with input that must wait, a slice that uses little of its buffer is copied. So are a frame that goes to a request worker, and the batches that wait for a validation worker. Charging each frame for its buffer was rejected, because many frames share one.

**Test.** `ConnectionTest.waitingRequestsDoNotPinTheirReadBuffer` and `produceThatWaitsForAWorkerIsChargedForItsReadBuffer`.

**Cost.** One copy of such input.
