# A quarantine was released for peers that nobody had verified

A tester (a model) found it by reading.

**Symptom.** A full directory verified two peers, but another partition delayed the release. One of them was then lost or replaced. The quarantine was deleted for any two complete ISR members, although their copies could be corrupt.

**Cause.** The verification was stored as a partition ID, without the peers.

**Fix.** It names each peer and its directory, and counts only while those are complete ISR members. Otherwise the verifier runs again.

**Test.** `FullQuarantineTest.quarantineStaysIfTheSuccessorOfAVerifiedPeerHasLatentCorruption`.

**Cost.** One more read of the absent ranges after each change of a verified peer.
