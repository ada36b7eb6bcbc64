# An old disk and a failed directory together lost records

**Found by** simulator seed 24225 on `4695e8ad`; seeds 36003, 41836 and 48094 are the same, as are 101098 and 126999 on `02ed9db7`. Not fixed: it needs two faulty disks of one partition.

**Symptom.** Brokers 1 and 2 held 169 records, and broker 3 none. After a power loss, broker 1 started from a copy of its disk that was not below its witness. At that moment
broker 2 reported its directory as failed after an I/O error. The recovery election chose broker 3.

**Cause.** A failed directory counts as the one lost disk, so the election does not wait for it. The simulator treats I/O errors as harmless, and can combine them with an undetected loss.

**Why it stays.** The controller gets the same kind of answers when a power loss destroys one disk and the other two are intact, and must elect a leader then (D4). The
durability conditions of `docs/concepts/guarantees.md` now name the failed directory, as `docs/internals/controller.md` did.

**Test.** `RecoveryElectionTest.electsTheOnlyCopyAfterItsDirectoryRecovers` is expected to fail. The simulator is unchanged. Excluding the combination would also remove the many runs in which it is harmless.

**Later.** [Fixed in 0.4.0](../decisions/ambiguous-elections.md).
