# Substitutes

With one peer down, a 2 s disk stall gave a p99 of 2,000 ms instead of 25 ms, because both remaining disks were needed for
every commit. That lasted for each restart and for the days of a rebuild. The safety rules and their counterexamples are in
[docs/internals/substitutes.md](../../docs/internals/substitutes.md); this entry is about the controller's design.

## Slots or a reassignment

A substitute could be an automatic reassignment. Recovery would then count it as a fourth replica and need three answers of
four, one of them from a broker that is down; a second substitute makes it four of five. It would also occupy the operator's
reassignment. With slots, the two other replicas elect as before.

Substitutes are appended to `PartitionInfo.replicas` and not kept in a list of their own. Everything that hosts, replicates,
repairs or deletes a log worked unchanged; the few places that face users call `getAssignedReplicas`.

## Who decides

The controller publishes a role per substitute, and the leader derives from it whom to admit and release. The timers could
have been in the leader, but each election would restart them, and a cluster-wide limit needs the controller anyway. No
decision of the policy affects safety, so its timers need not be in the log.

The first draft allowed one substitute per slot. A restart of a broker that was hours into a permanent copy then had to either
discard that copy or leave the slot empty, so a rolling restart during a replacement lost one or the other. A slot now has an
owner, which is its permanent substitute or else the original, and a temporary substitute covers whichever that is.

## Return delay

The plan was 10 s for every return. That contradicts the goal that a wiped broker counts for commits within 5 s, and adds 10 s
to each step of a rolling restart. Flapping comes from a process that recovers without a restart, so a new broker epoch waits
1 s. Both delays double on a relapse, which also covers a crash loop.

A broker does not report a directory that it could not open, so its replicas look wiped and about to rejoin. A retiring
substitute leaves the ISR only by a swap, so the slot stays filled. An original that has looked healthy for a whole grace period
without taking its slot back is replaced too.

## The limit

5% of the brokers is zero on a small cluster, and the target of surviving a second crash needs two, hence the minimum. With one
count for all conditions, two degraded disks would have denied a substitute to a crashed broker, so an outage counts only
those that are at least as bad. Outages past the grace period do not count: two brokers that are dead for good must not switch
the feature off.

## The cost of a pass

The policy first ran over all affected partitions at every change of a broker and every 250 ms. That is quadratic when many brokers
fail. Passes now get rarer with their size, and are not immediate beyond 25,000 partitions. These are the CPU times of one run
each, of a whole simulated cluster with 30 brokers and 60,000 partitions, on a busy machine:

| Event | No passes | First version | Now |
|---|---|---|---|
| A rack of 10 brokers crashes | 1.8 s | 4.3 s | 2.3 s |
| The other 20 crash | 0.7 s | 3.8 s | 1.0 s |
| 5 s with all down | 0.3 s | 2.2 s | 0.6 s |

## Racks

Taking any free broker would protect more partitions, such as those of a failed rack. But a commit could then be on two disks of
one rack, which it never was before. Such partitions stay without a substitute.

This was reconsidered for a rack that fails as a whole, and kept (`RackFailureTest`). With three racks:

| Option | A stall during the outage | A second rack is lost |
|---|---|---|
| No substitute (chosen) | Visible | Writes stop, and nothing is lost |
| A substitute in a surviving rack | Hidden | Commits on its two disks are lost |
| The same, but the two replicas of a rack count as one disk | Hidden in one of the two racks | Nothing is lost |

Both alternatives add 50% to the writes of brokers that have just taken 50% more leaders. Operators set `broker.rack` to survive a rack's loss.

## Replacement

The four neighbors that hold the temporary substitutes would each have to copy 4.75 TB of a 19 TB broker: 8.8 hours at
150 MB/s. Spread over the 19 other brokers of the rack it is 1 TB each, or 1.9 hours. The six peers that have the data then
set the pace: 3.2 TB each, or 5.9 hours at 150 MB/s. Those rates were assumed. [Measured ones](../../docs/internals/substitutes.md#time-to-replace-a-broker) are half as high under load,
and give 11 to 15 hours. No scheduling can help, since each byte must be read from one of the six peers.

If the lost broker returns empty, giving it its slots back would restart the copy on one broker, which takes 35 hours at that
rate. So the replacement continues, at the cost of a later rebalance.

## Metadata responses

Listing an incomplete leader in the ISR would make `kafka-topics --under-replicated-partitions` count it as a copy. It is listed only
if the ISR would be empty. The Java client, librdkafka, kafka-python and kafkajs accept a leader that is not among the replicas.
