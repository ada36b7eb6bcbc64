# A delayed admin request overwrote a later decision

A tester (a model) paused a broker with a `retention.ms=1000` request in its socket, restored the setting through another broker, and resumed
the first. The old request was applied, and 100 acknowledged records were deleted. Reassignments did the same.

**Cause.** Kafka's admin requests name no epoch, and nothing stood in for one.

**Fix.** A request whose client still waits is concurrent with every other decision, so applying it late is correct. The others are stopped where they can wait:

- `ControllerClient.forward` checks before each send and resend that the client is connected, and that the broker was not fenced since it read the request.
- `ActiveController.isSuperseded` refuses a request whose `knownVersion` is below the last answered admin request or the last fencing. The refusal is
  `NOT_CONTROLLER`, which brokers of earlier releases already resend, so no message changed.
- A successful change without a difference appends an empty entry. "Set it, time out, restore it" is the natural sequence, and there the restoration changes nothing.

**Rejected.** A version per resource needs new fields in six kinds of records, and does not cover a deletion of something absent. Raising the bound when a decision is made, instead
of when it is answered, lets one busy broker starve the others. The first version lacked the fencing bound: the resumed broker applied the later decision, and sent
the old request before it had read its own fencing. The new test found that.

**Tests.** `DelayedAdminRequestTest`, and three mutations.

**Cost.** A request that a fenced broker reads gets the retriable `NOT_CONTROLLER`. An overtaken request waits one tick for its resend. A change without a difference costs a commit.
A client that closes without waiting for the response no longer has its admin request applied.

**Later finds.** A tester of this fix found [a variant](retransmitted-admin-request.md), [a second one](late-admin-request-passes-unanswered-change.md) and [a regression](admin-traffic-starves-operator-commands.md). Their fix replaced the single bound with versions per resource.
