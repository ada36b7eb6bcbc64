# Admin traffic starved the operator's commands

A tester (a model) changed one topic setting 47 times per second, and ran `broker drain` over a round trip of 100 ms. The drain timed out. This came from [the fix of delayed admin requests](bug-controller-2-delayed-admin-request.md).

**Cause.** Any answered admin request superseded every older one. Answers wait for the brokers, but not for a tool, whose metadata was therefore always too old.

**Fix.** Only requests of the same kind supersede each other. Creations and deletions of topics are one kind, as are those of ACLs.

**Test.** `DelayedAdminRequestTest.acceptsRequestThatOnlyAnotherKindOfChangeHasOvertaken`.

**Limit.** A command still waits while another client submits the same kind, such as reassignments, more than once per round trip of that command.
