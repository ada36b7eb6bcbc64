# A deletion covered the records of a restored log

**Found by** a tester, which is a model. It was reproduced on real processes in 2 of 2 runs.

**Cause.** A deleted prefix covers all earlier epochs. An empty replica won a forced election, took 60 records and deleted them. A second forced election restored the former log,
whose first 60 of 100 records were then deleted. The preview did not show that, and nothing was quarantined.

**Change.** The preview names the offsets that the winner deletes. The deletion itself is a known issue.

**Why it is open.** A prefix would need the first epoch since the last forced election, and one more prefix for each earlier one, up to the offset at which the logs diverge. The metadata has
only the last forced election, so one further field is exact for two elections and still wrong for three. A cap at the second election fails as the first design did, after a restored backup.

**Tests.** `RecordDeletionsTest.previewOfAForcedElectionNamesTheRecordsThatTheWinnerDeletes`, and the expected failure
`DiscardedLogStartTest.deletionSparesOtherRecordsThatASecondForcedElectionRestores`.
