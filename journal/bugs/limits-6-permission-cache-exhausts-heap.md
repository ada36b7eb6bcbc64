# The ACL cache of idle connections exhausted the heap

**Found by** a tester (a model), with real processes.

**How it showed.** About 870 connections, each after one Metadata request for 1,024 long names, ended a 2 GiB broker.

**Cause.** `Permissions` cached up to 1,024 client-chosen names per connection. Sessions also kept the ACLs and quotas of the image of their last request, so idle connections retained one copy per change.

**Fix.** The cache is gone, since a decision is now a few lookups. Sessions keep no part of an image; a fetch session keeps a version token. Quota buckets are limited to 1/32 of the heap.

**Test.** `RetainedHeapTest.permissionChecksRetainNeitherNamesNorOldAcls`.

**Cost.** Each request looks up its ACLs and quotas again. Not measured.
