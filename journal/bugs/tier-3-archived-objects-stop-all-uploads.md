# Six unreadable objects stopped all uploads of a broker

A tester (a model) let the store answer six partitions' newest objects with 403 `InvalidObjectState`. No other topic was uploaded, and no alert fired.

**Cause.** An upload reserved the broker's memory, and then retried its predecessor's footer for ever. The error counted as an outage, and the next successful request of any other object ended that outage.

**Fix.** One object's or one operation's failure stays its own:

- An upload reserves memory only once it can link its predecessor.
- A rejected read is repeated after a read of the identity object. If only the object is rejected, it is damage, with that alert, and uploads continue past it. This needs no list of error codes. A restore lists such an object and continues.
- Only requests for the identity object change the store's availability, which controls admission, backfill and routing. Any other failure only requests a probe.
- A failed read-back is repeated without the PUT, and retries have jitter.
- The probe and the catalog have their own threads, so they do not expire behind uploads.

**Found by reading, with the same review.** A PUT now has `Content-MD5`, without which a bucket with Object Lock rejects it. The daily listing starts at a random time of a leadership, and is retried. The manual names the lifecycle rule that a versioned bucket needs.
Neither Object Lock nor versioning was tried on a real bucket, and the listing's timing and the threads have no test.

**Tests.** `RemoteLogTest.continuesUploadsAfterAnUnreadableHeadObjectAndReportsIt`, `rejectionOfAllReadsIsAnOutageAndNoDamage` and `uploadHoldsNoMemoryWhileItsTruncatedHeadIsMissing`; `PartitionCopyTest.unreadableObjectIsReportedAndDoesNotEndTheRestore`; `S3ObjectStoreTest`.

**Cost.** An outage is noticed up to a second and one request later. Each uploaded byte is also hashed with MD5, on the upload threads.

**The tester of this fix** (a model) found that one transient 403 made a restore list an intact object as damaged. The restore now repeats the read, as a broker does: `PartitionCopyTest.objectThatIsRejectedOnceIsRestored`.
It also found that a restarted broker exports no replica catalog while listings are denied. That stays, because it must first load its predecessor's.
