# One ListTransactions pattern blocked a broker's admin requests

A tester (a model) sent the pattern `(.*){1000}x` against 10,000 IDs and disconnected. Other users' admin requests had no response after 45 s.

**Cause.** All IDs were matched in one task of the request worker.

**Fix.** The IDs are matched in slices of 512 characters, until the connection closes or 60 s have passed.
RE2J cannot suspend a match, and an ID may have 32,767 characters. So the slices run on a thread of their own, where they delay only other patterns.
Refusing a long ID instead would let one tenant break the listings of another.

**Test.** `ListingMemoryTest.patternIsMatchedInSlicesThatEndWithTheConnection`. In the tester's case, the other requests take 0.1 s.

**Cost.** One thread, of which patterns get a quarter. Each slice compiles the pattern, so that a waiting request does not keep its program.
