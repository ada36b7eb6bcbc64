# A resumed TLS session outlived its certificate

**Found by** a tester (a model) as a lead, then reproduced with real processes.

**How it showed.** A client whose certificate had expired was refused in a full handshake, but served after resuming an earlier session, with TLS 1.2 and 1.3.

**Cause.** A resumption verifies no certificate.

**Fix.** `TlsAcceptor` checks the expiry of the peer's certificate after every handshake.

**Test.** `TlsTransportTest.rejectsAnExpiredCertificateThatTheHandshakeDidNotCheck`. It reaches the check with a directly trusted certificate, which needs no wait for an expiry.

**Cost.** An expired certificate that is itself in the trust store is now refused too.
