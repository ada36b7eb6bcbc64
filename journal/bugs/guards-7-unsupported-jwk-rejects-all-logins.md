# One unsupported key rejected all logins

A tester (a model) published an EC key on the curve `BP-256` beside the signing key. Every login failed.

**Cause.** The library's parser of a set skips only an unknown key type, and fails for anything else that it rejects.

**Fix.** Each key is parsed alone, and ignored if that fails (RFC 7517, section 5).

An empty set could be a revocation or an issuer's mistake. It now removes all keys, which is safe for the first, and logins fail retriably, so that clients recover from the second.

**Tests.** `OAuthBearerTest.unsupportedKeysAreIgnored`, `emptySetRevokesAllKeysAndGivesNoVerdict`.
