# A valid token with `x5t#S256` was rejected

A tester (a model) logged in with that header, against a key without a thumbprint.

**Cause.** The library's selector requires the header's thumbprint in the key, where RFC 7517 makes it optional.

**Fix.** Keys are selected by algorithm and ID alone; the signature decides. A padded signature is accepted too.
The same tester saw `exp` and `nbf` overflow in their conversion to milliseconds, so that `nbf` of 2^63-1 was accepted. Such times are now rejected.

**Tests.** `OAuthBearerTest.acceptsAThumbprintThatTheKeyLacksAndAPaddedSignature`, `rejectsInvalidClaims`.
