/**
 * The participant of transactions, and the messages between participants and coordinators.
 *
 * <p>A leader's reactions, which {@code spec/transactions.pml} models:
 *
 * <ul>
 *   <li>A transaction's first batch: the leader holds it until the coordinator has committed the partition's
 *       registration, and until the producer's transaction of an older epoch has ended.
 *   <li>A batch that repeats one of an ended transaction: the leader answers {@code OUT_OF_ORDER_SEQUENCE_NUMBER}.
 *   <li>No response from the coordinator: the leader answers {@code REQUEST_TIMED_OUT} after 20 s or the request's
 *       timeout.
 *   <li>A decision: the leader appends a control batch, whatever its free memory, and responds after the commit. A
 *       repeated decision appends nothing, and a replaced coordinator's is refused.
 *   <li>An election, or a transaction that stays open for 5 to 10 s: the leader queries the coordinator, and aborts a
 *       transaction that no decision will end.
 *   <li>A forced election: the leader commits an inherited transaction only if it is the first of its producer epoch,
 *       since the log may lack an earlier one's abort.
 * </ul>
 *
 * <p>Every replica derives the last stable offset from its own log. A {@code read_committed} Fetch ends there, and
 * needs the same proof as one that ends at the high watermark.
 */
@NullMarked
package io.runflat.replication.transaction;

import org.jspecify.annotations.NullMarked;
