# A waiting request pinned its read buffer

**Found by** a model, by reading.

**How it showed.** In the test below, two small requests behind a long poll held 1 MiB of direct memory.

**Cause.** Frames and unread input are slices of a read buffer, and only their own bytes are charged.

**Fix.** When a connection's turn ends with input that must wait, a slice that uses little of its buffer is copied. Produce frames that wait for a validation worker are still slices.

**Test.** `ConnectionTest.waitingRequestsDoNotPinTheirReadBuffer`.

**Cost.** One copy of such input.
