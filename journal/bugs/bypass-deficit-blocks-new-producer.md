# Large requests of open producers made a new producer's first record time out

**Found by** a tester (a model), under a quota with a backlog of `acks=0` requests. It was a regression of [the guaranteed half](quota-reservation-starves-open-producers.md).

**Cause.** Paced requests were charged without a limit to the balance from which overdue first requests pass.

**Fix.** They lower that balance by at most 10 s of the rate. In the tester's script, the record is acknowledged after 15.5 s.

**Test.** `QuotaTest.largePacedRequestDoesNotDelayAnOverdueOneBeyondItsTimeout` fails without the fix.

**Cost.** With paced requests above that size, both kinds together can exceed the rate by half. Later requests repay that.
