# Admin traffic starved the operator's commands

A tester (a model) changed one topic setting 47 times per second, and ran `broker drain` over a round trip of 100 ms. The drain timed out. This came from [the fix of delayed admin requests](controller-2-delayed-admin-request.md).

**Cause.** Any answered admin request superseded every older one. Answers wait for the brokers, but not for a tool, whose metadata was therefore always too old.

**Fix.** `ResourceVersions` keeps the version of the last change of each resource, in the active controller's memory. Only a change of the same resource supersedes a request.

**Failed attempt.** One version per kind of request left a drain waiting behind other reassignments, and did not allow the fix of [the late request](late-admin-request-passes-unanswered-change.md).

**Test.** `DelayedAdminRequestTest.acceptsRequestThatOnlyAChangeOfAnotherResourceHasOvertaken`.

**Cost.** 512 KiB of the active controller's heap.
