# The start-up gate asked the wrong brokers

One old controller disk lost a topic with 100 acknowledged records, on real processes, in 2 of 2 runs.

1. Brokers 1 and 2 stop, and broker 4 registers. A proxy cuts controller C off after it has stored that entry and before it learns of the commit. C keeps running.
2. Brokers 3 and 4, half of four, witness a new topic.
3. The other controllers and these brokers stop. Controller F returns on an old disk, with brokers 1 and 2.

C reported its applied summary, with three brokers. Two of three opened the gate. With the cut 0.5 s later, the gate waits for brokers 3 and 4, and nothing is lost.

The Spin model takes the brokers from the end of the log, as a recovered summary does. A running member's status now does the same: it replays its unapplied entries, including their registrations and removals. That also makes its version exact. Before, each unapplied Raft entry counted as a version.

If the log changes during that read, the status has the applied brokers. The gate needs the same result for 3 s, so one such status does not open it.
