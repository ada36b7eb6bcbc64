# A rejected commit hid the next offset reset from the audit log

A tester (a model) sent a rejected OffsetCommit and then a reset on one connection. No event was written.

**Cause.** Repeated commits to one group are not recorded, and every commit counted as the first, also a rejected or unrecorded one. Groups were compared by `hashCode`.

**Fix.** Only a recorded and successful commit suppresses later ones, and groups are compared by SHA-256. A TxnOffsetCommit without a membership is a reset too.

**Test.** `AuditSelectorTest`.

**Cost.** One digest per commit without a membership. A consumer whose commits keep failing has an event for each, within the limit of failed requests.
