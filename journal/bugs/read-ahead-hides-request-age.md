# A timed-out DeleteGroups erased a later commit after another read

**Found by** a tester (a model), with librdkafka and a disk stall of 1.5 s on both followers of the coordinator.

**How it showed.** A DeleteGroups waited behind an OffsetFetch and timed out. Another client committed to that group, and the first client sent one more request. The deletion then erased the acknowledged commit.

**Cause.** Only input that had waited in the socket kept its arrival time. Other queued input got the time of the connection's last read, so the deletion looked newer than the commit. Admin requests and DeleteRecords use the same time.

**Fix.** `InputArrivals` keeps the arrival of every read until its bytes are consumed. From the sixteenth queued read on, reads share an interval that contains them all.

**Tests.** `AdminTest.waitingRequestKeepsItsArrivalTimeAfterALaterRead` fails without the fix. `InputArrivalsTest` covers the limit.

**Cost.** Two small objects per read, and up to 16 ranges per connection. It was not measured.
