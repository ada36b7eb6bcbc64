# An isolated coordinator kept its held joins

A tester (a model) cut a coordinator off from the controller during a rebalance. The waiting members had no assignment for up to 47 s.

**Cause.** Isolation refused only new requests.

**Fix.** `ConfirmedResponses` fails every held request with `NOT_COORDINATOR` once the partition's leadership is not confirmed. That includes a broker that never becomes isolated. The groups keep their state:
rebuilding it in the same leader epoch would race with writes that are still in flight.

**Test.** `ReplacedCoordinatorTest.failsAHeldJoinOnceItsLeadershipIsInDoubt`.

**Cost.** One check per 100 ms for a partition that holds a request.
