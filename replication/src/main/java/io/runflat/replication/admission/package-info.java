/**
 * Decides what happens to each batch that is submitted to a replica. Owned by the shard's event loop.
 *
 * <h2>Order without idempotence</h2>
 *
 * <p>Clients reorder rejected batches that have no sequences: the Java client and kafka-python retry them in reverse
 * order, and librdkafka sends later ones to the new leader first. A broker that no longer leads therefore forwards such
 * batches to the leader, and acknowledges them with the committed offset. No batch without a producer ID is
 * deduplicated by its content.
 *
 * <ul>
 *   <li>Which clients: The Java client, kafka-python and librdkafka on any broker that has led the partition within 10
 *       minutes. Others only on a connection that was open while that broker led. Nothing is forwarded with
 *       {@code acks=0}, or between brokers of which one has protocol version 3.
 *   <li>Order: The leader appends a batch only after its predecessor, so a failure leaves no gap.
 *   <li>An election before the commit: The next leader recognizes the batch by its position. If that is unknown or
 *       ambiguous, the batch fails.
 *   <li>Telling librdkafka: The success has a leader hint, which it follows from version 2.5. An older one is forwarded
 *       until its periodic metadata refresh.
 *   <li>Telling kafka-python: After 10 ms without a request, the broker writes the first byte of the next response. An
 *       idle client then closes the connection and refreshes its metadata. One that always has a request in flight is
 *       forwarded until its periodic refresh.
 *   <li>Telling other clients: The responses carry a {@code throttle_time_ms} of 200. After 100 ms, and after any
 *       backlog in the socket, the broker takes no further request, answers the pending ones and closes the connection,
 *       so the client refreshes its metadata.
 *   <li>A client that has given up: A batch is not forwarded if its connection closes within 20 ms, or its request has
 *       timed out. Nor is it if the broker was paused for over 1 s shortly before, or if the request may have waited
 *       unread for its timeout and the broker has not held it as leader.
 *   <li>A retry that arrives first: The leader accepts a forwarded batch only if it arrives within 1 s of its last
 *       answer to the forwarder's probe, and not after the same batch from the Java client or kafka-python.
 *   <li>ACLs: The leader rejects a batch that was authorized before its latest ACL change.
 *   <li>A new batch that could overtake one in transit: See {@link io.runflat.replication.admission.HandoverBarrier}. A
 *       broker of protocol version 4 names no ingress epoch and no former leaders. Its successor flushes it and fences
 *       all others.
 *   <li>The forwarder is elected again: It holds a connection's batches of the partition until it has answered those
 *       that it is forwarding.
 *   <li>A failure: The batch and its successors get {@code NOT_LEADER_OR_FOLLOWER}, or {@code REQUEST_TIMED_OUT} if
 *       they may be stored: at once if the leader rejects it, after 800 ms without an election if the leader is gone,
 *       and after about 1 s if it does not respond. The retry of a batch that was already appended is a second copy.
 * </ul>
 *
 * <p>A broker that rejects batches of the Java client or kafka-python, as for too few replicas or an unknown topic,
 * remembers the order of up to 15 per connection and partition. It announces their checksums to the ISR, whose members
 * keep them for 10 s. The connection on which one of them returns adopts that order. A retry waits up to 100 ms for the
 * earlier ones, and is then rejected; they count as abandoned at its third attempt from 2 s after their own rejections.
 * A new batch is rejected within 50 ms of the oldest rejection, and appended later.
 *
 * <p>A stopping broker first serves a forwarded librdkafka connection until it is idle for 100 ms, and kafka-python
 * until it closes, for up to 2 s. After forwarding, and at a graceful stop, the broker closes only its output, and
 * reads for up to 4 s until the client has closed its end. Batches that cross that close are not stored, and their
 * order is announced like that of rejected ones.
 *
 * <p>Brokers recognize the Java client from version 2.4 and librdkafka by their ApiVersions requests, and kafka-python
 * by a {@code client_id} that starts with {@code kafka-python}, or by a first request with correlation ID 1 that is not
 * ApiVersions. For clients other than Java and kafka-python, a rejection makes the broker reject the partition's later
 * batches on that connection, until the retry arrives or for 50 ms.
 */
@NullMarked
package io.runflat.replication.admission;

import org.jspecify.annotations.NullMarked;
