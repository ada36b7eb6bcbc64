# A key store without a certificate halted the node

**Found by** a tester (a model), with real processes.

**How it showed.** Every node that reloaded a PKCS12 file with a key and no certificate exited.

**Cause.** `KeyStore.getEntry` throws `NullPointerException` for it, and only checked exceptions and `IllegalArgumentException` were caught.

**Fix.** That file gets its own message. Any unchecked exception from parsing either store or from building the TLS contexts is a load error, which keeps the previous store.

**Test.** `TlsContextTest.reloadKeepsThePreviousCertificateIfTheKeyHasNone`.

**Cost.** None measured.
