# Simulation at scale

## Problem

Tail join, substitutes, the range map and batch forwarding were each tested with a few hundred seeds. The tier of 10,000 seeds had
never run. The first 50,000 seeds took 8.5 minutes on eight machines of 8 cores, and 226 failed.

| Run | Seeds | Failed | New causes |
|---|---|---|---|
| 1 | 50,000 | 226 | 198 were leaks at a stop. Also a use after free, a lost log start, stale Fetch offsets, and four wrong checks |
| 2 | Up to 50,000; four machines stopped early | 16 | A stuck completeness flag, the wrong copy of a log, clients that stay on an isolated broker |
| 3 | Up to 50,000; two stopped early | 4 | A marker that counted on a closed log, and reordering after `UNKNOWN_TOPIC_ID` |
| 4 | 43,750, from seed 101,001 | 2 | A demotion while all brokers were slow alike |
| 5 | 50,000, on `8318254` | 1 | Overload; see below |

Most causes appeared in 1 to 5 seeds, so no run of 300 would have shown them.

## Product bugs

| Symptom | Cause | Fix |
|---|---|---|
| A new leader served deleted records | A follower that skipped had the newest epoch marker, but got the log start only on its next stream. It won the recovery election | See below |
| A partition stayed offline | A released substitute's deletion was not durable, and it was assigned again in another directory. After a restart the two copies tied, and the broker answered from the unrecorded one | The recorded directory wins |
| A replica stayed flagged as incomplete | A peer's start offset ended its absent range, which sent no report. Any append hid it | The deletion notifies the listener |
| Use of a released buffer | At a graceful stop, a leader measured a backlog in the tail of a closed log | A closed log has no backlog |
| A leak at a stop | A repair connection held its read-ahead | The stop closes those connections |
| A third copy of a batch, 4 s late | A leader that resumed from a pause forwarded a batch that its client had retried, and the successor had dropped that epoch | No forwarding after the request's timeout, or from below the log start |
| A stale high watermark | A full Fetch response listed the partitions beyond its byte limit with the offsets of an earlier request | They are read without records. Reporting -1 was rejected, since librdkafka shows it as the lag |
| No progress for 5 s | A client reconnected to an isolated broker for each retry, so that was always its one open connection for Metadata | The broker refuses the Java client and librdkafka at ApiVersions. franz-go still needs the error response |
| A high watermark below the marker | A closed log ignores commits. Reads had stopped, so no client saw it | The marker counts only once the log has committed it |

### The log start

A recovery election takes the highest position, and the log start only breaks ties. So a replica without an acknowledged start
must never have a higher position than one with it.

| Option | Result |
|---|---|
| The controller passes the highest answered start to the winner | Exact, but needs a field in the partition's metadata, which version 1 drops |
| The start precedes all later data on a stream, a skip carries it, and DeleteRecords waits until the ISR has made the log end durable | Chosen. It works with version 1 followers, and the wait is usually over when the start is durable |

The third rule came from reading, not from a seed: a follower outside the ISR can be ahead of a member when the request arrives.

## Checks and models that were wrong

| Check | Why it failed on a correct product |
|---|---|
| A Fetch response has a current high watermark | A replaced leader serves until its lease ends. Confirming each fetch would add a round trip to every record. That leader is now held to its own high watermark, and ListOffsets stays exact |
| No sequence error for a batch in sequence | A retry older than five batches needs its original, and retention had deleted it |
| An implicit acknowledgment is committed | After a recreation, a response does not name its topic, and the observer had not run yet. The final check remains |
| Handovers keep the order | Refusals at start-up or for a new topic are no handover. librdkafka also sends to a new leader while batches are in flight to the old one |
| Recovery within 60 s | The first guess was the background budget at its minimum. The trace showed no limit at all: the model's consumer fetched one window of 8 KiB every 50 ms |

One check became stricter: any declared loss now fails a run, even if nobody reads there.

## Seed 50978: a start-up that never became fully replicated

Its brokers have 128 KiB of log memory for 36 partitions, and its followers skipped 1,653 times in 60 s. The first guess was a livelock of tail
join: a follower outside the ISR gets half the memory, is suspended, skips, and each skip restarts its readmission delay and adds a range to backfill.
That loop exists, but no change to it ended the failure. Each row is 30 or 40 s of that seed, and where a range is given, three perturbations of its load.

| Change | Mean partitions not fully replicated, of 36 | Skips |
|---|---|---|
| None | 8 to 15 | 696 to 927 |
| No restart of the readmission delay | 18 | |
| The full memory limit outside the ISR | 16 | |
| No skip before the readmission is due | 19 | 2,355 |
| No pacing of flushes | 19 | 2,284 |
| Skip only after the timeout, not by size | 9 to 17 | 225 to 868 |
| Flush when memory passes its target, not at the next tick | 8 to 15 | 616 to 1,567 |
| The last two together | 4 to 7 | 111 to 152 |
| Those two and no restart of the delay | 2 to 10 | 42 to 207 |

With the clients paused for 7 s the cluster became healthy, and it fell apart again when they resumed. So it was not stuck, but overloaded. Yet five other
seeds with the same configuration and load stayed healthy, one after a brief lapse. The difference was the placement. The topics were created in the 4 ms in which only one or two of five
registered brokers were unfenced. So broker 3 got a replica of all 36 partitions instead of about 22, and every leader of one topic, for good. With that placement it
sustained 63% of the load, and 80% only at times.

A creation now waits up to 1 s for a broker that has registered and is not yet unfenced. None of the changes in the table was kept: at production sizes, memory holds seconds of
writes and not one tick, and a skip needs 4 MiB or 1 s. A broker that really cannot carry its replicas still stays out of sync until they are moved.

## Later runs

Three more runs of 50,000 seeds found these. The fourth, on `b3e85841`, passed seeds 1,001 to 51,000 and reached every required probe. They pass on `7650b7f5` too.

| Symptom | Seeds | Cause | Fix |
|---|---|---|---|
| No progress while a broker was isolated | 2 in 100 | The simulated socket missed a reset that bypasses the pipeline | The simulator closes it |
| A Java producer was reordered at a graceful stop | 1 in 1,000 of `HANDOVERS` | Mostly the model, which sent batches before the handshake, so also to a stopped broker | It waits for ApiVersions, as the stock producers do |
| A broker served a deleted topic beside its successor | 1 in 50,000 | The network reset a probe of a running broker, which counted as proof that its process had ended | A reset still fences at once. Only a refusal or another incarnation releases a name, so a reset probe repeats |
| A consumer was reset by `OFFSET_OUT_OF_RANGE` | 1 in 50,000 | It had read further on the successor, and stale metadata sent it back to a replaced leader with a lease | That error waits for a round trip to the followers, like ListOffsets |
| A replaced leader's high watermark | 1 in 50,000 | The check found no later epoch, because the topic had been deleted | It takes that epoch from the records |

## From reading the code

A follower that cannot keep up looked caught up after each skip, so it was admitted at each end of its readmission delay and held up
commits for 250 ms. A second catch-up within the delay now restarts it. Restarting it at the first was rejected, because it would keep a
replica out for up to 16 s after each disk stall. Only a unit test covers this.

Quarantined files are released when their replica is admitted, before its backfill. Waiting for the backfill was rejected: a large
directory has no room for both.
