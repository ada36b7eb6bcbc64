# An invalid key store blocked trust store reloads

**Found by** a tester (a model), with real processes.

**How it showed.** An authority that was removed from the trust store stayed trusted, without a message, while the key store file was invalid.

**Cause.** Both files were parsed together, and one remembered warning covered both.

**Fix.** `TlsContext` keeps each store's last valid content, and reloads and reports each on its own.

**Test.** `TlsContextTest.eachStoreReloadsWhileTheOtherIsInvalid`.

**Cost.** None measured.
