# A lost range blocks the drain of a substitute (open)

**Found by** a tester (a model). With one segment lost on all replicas, a graceful restart left a retiring substitute, and `broker drain` of its broker timed out.

**Cause.** A release needs k complete, undamaged ISR members. A lost range damages every complete replica, and the metadata does not say which offsets a substitute holds.

**Not fixed.** Three designs were rejected by reading the code; none was implemented.

- Release if every complete ISR member is damaged. The damage flag includes corrupt ranges, of which the substitute may hold the only good copy.
- Release if all of the leader's damage is lost ranges. A loss can be declared while the substitute's volume is unmounted, and a release could then delete the last copy before the next repair sweep.
- Release once the substitute's admitted directory has denied each of the leader's lost ranges. The followers' damage flags may also stand for corrupt ranges, so fewer than k good copies could remain.

A safe rule needs an answer from the substitute's admitted directory for each damaged range of k ISR members, and a proposal that carries this proof to the controller.

**Tests.** `RepairTest.releasesASubstituteThatNeverHeldALostRange` is expected to fail. It passes if `IsrPolicy` omits the damage check.
