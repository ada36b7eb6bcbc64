# A connection's own earlier request hid a newer change

**Found by** a tester (a model). Timed-out alterations of a busy librdkafka connection overwrote another client's `retention.ms=-1`, and all 100 records were deleted.

**Cause.** A resource kept only its latest start time, which its own connection ignores. The upper bound of a pipelined request's arrival can exceed the start of a newer request, which then left no trace.

**Fix.** A resource also keeps the latest time of the other connections. The ACL histories already keep each change with its connection.

**Cost.** One more table of up to 65,536 times on the active controller.

**Test.** `DelayedAdminRequestTest.rejectsPipelinedRequestAfterANewerChangeWithinItsPredecessorsArrivalInterval` fails without the fix.
