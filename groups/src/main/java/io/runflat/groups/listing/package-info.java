/**
 * A broker's response to ListGroups, which it assembles from the coordinators of all offsets partitions.
 *
 * <p>Before a broker answers, the coordinator of every offsets partition confirms its leadership to it. The broker
 * follows elections for 5 s, and then fails with {@code NOT_COORDINATOR} if a partition has no coordinator, or with a
 * retriable error if one is loading or unreachable.
 *
 * <p>A broker that is demoted, or has no replica of a partition, skips its unreachable coordinator after 1 s if the
 * controller confirms that the coordinator is unchanged. The client gets those groups from the coordinator. Otherwise
 * the broker then also sends its query via the partition's other replicas.
 *
 * <p>Some clients keep duplicates, so a response has the groups of only these partitions:
 *
 * <ul>
 *   <li>For all clients: those that the broker led when the request arrived, or whose coordinator was fenced then.
 *   <li>For all clients: those missing from their coordinator's latest response on an open connection with the same
 *       client ID, if that request arrived at most 2 s earlier.
 *   <li>For all but KafkaJS: those of the connection's previous response, until that client ID has listed them on their
 *       coordinator.
 *   <li>For Java: those of which the broker has a replica.
 * </ul>
 */
@NullMarked
package io.runflat.groups.listing;

import org.jspecify.annotations.NullMarked;
