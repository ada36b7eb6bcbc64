/**
 * The consumer group protocol (KIP-848), in which the coordinator assigns partitions through heartbeats.
 *
 * <ul>
 *   <li>A revocation starts once the member has reported the partition as its own.
 *   <li>A new coordinator restarts the session and revocation timers, unless the member has been silent since an
 *       earlier move, and moves no partition of a stable group.
 *   <li>{@code kafka-configs --group} overrides {@code consumer.session.timeout.ms} (1 s to 1 h) and
 *       {@code consumer.heartbeat.interval.ms} (100 ms to 1 h), for up to 1,000 groups. The interval is at most half of
 *       the timeout. The settings outlive their group.
 *   <li>A commit with an older member epoch succeeds for the partitions that the member has owned since that epoch, and
 *       otherwise gets {@code STALE_MEMBER_EPOCH}.
 *   <li>While a group has members of both protocols, the coordinator assigns for all. The first new member waits for a
 *       classic rebalance to end.
 * </ul>
 */
@NullMarked
package io.runflat.groups.consumer;

import org.jspecify.annotations.NullMarked;
