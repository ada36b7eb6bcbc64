# Acknowledged batches were reordered when leaders moved under faults

**Found by** testers (models) and the fault run of 0.4.0, whose ten reordered records had `retries=0`. It showed with pauses of 0.3 s, with an isolated broker, and with a quota's backlog at a leader that returned.

**Cause.** Each wait of the barrier ended by letting the later batch pass, and the former leader still forwarded the earlier one. A re-elected leader took its unread input for new.

**Fix.** [The new barrier](../decisions/handover-barrier.md) fences before it lets a batch pass, and a target reads its backlog before a handover.

| Real processes, one run each unless listed | 0.4.0 | Now |
|---|---|---|
| Java, `retries=0`, four moves per second, pauses of 0.3 to 0.7 s: reordered records | 61, until the run stalled | 0, 0 |
| librdkafka above its quota, a move and a return: inversions | 1 | 0; the return took 7.1 s |

The fault run's ten records were not traced. Its isolation fits this cause, and it was not repeated.

**Tests.** `HandoverBarrierTest`, `spec/forwarding.pml`, and the simulator's check of single attempts across connections.
That check found nothing in 600 seeds of the old code, nor in 400 once the modelled clients refreshed their metadata unprompted. With their requests also limited per connection instead of per partition, it failed at seed 34 of `MIXED`.

**Cost.** See the decision.
