# No alert covered a controller outside the quorum

**Found by** a tester (a model), who cut a standby off from its peers. `/ready` succeeded, against the manual's wording, and no rule matched.

**Cause.** Only a Raft leader compares its metadata with the brokers'.

**Fix.** The alert `RunflatControllerBehind` compares the versions. `/ready` is unchanged, as for a lost quorum, and the manual now says which controller fails it. No cost.

**Test.** The alert's case in `deploy/monitoring/rules-test.yml`.
