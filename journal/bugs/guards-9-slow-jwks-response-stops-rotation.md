# One slow response stopped the rotation of keys

A tester (a model) sent a key set at one byte per 2 s. The removed key stayed valid, and the new one was unknown.

**Cause.** The timeout applied to each read, on the only loading thread.

**Fix.** The JDK's `HttpClient` loads the set, with 6 s for the whole response. A `file:` URL on a hung mount still blocks the thread, but no newer file could be read there either.

**Test.** `OAuthBearerTest.loadEndsAlthoughTheResponseKeepsArriving`.
