# Three revocations succeeded while an isolated ISR served without them

Found by reading which ISRs and which requests the `ServingBarrier` covers. Each case ran on real processes, with brokers 1 and 2 cut off from
the controllers and broker 3. In each, broker 1 acknowledged a write of the revoked principal after the success.

| Before the revocation | Cause | Result |
|---|---|---|
| The topic is deleted, which times out | The barrier listed only the ISRs of existing topics | Fixed: it includes those of tombstones |
| The user has only `sasl.bootstrap.password` | A first credential counted as a grant, but it disables that password | Fixed: it waits, from cluster version 4, which records bootstrap users |
| The election of broker 3 is forced | The metadata no longer has the old ISR | Documented |

Without the deletion, with a stored old password, or without the election, the revocation returns `REQUEST_TIMED_OUT`.

A forced election is the operator's statement that the old ISR is lost. To wait for it anyway, the metadata would need each replaced ISR, and
every revocation in the cluster would time out after a real loss until one of those brokers is unregistered.
