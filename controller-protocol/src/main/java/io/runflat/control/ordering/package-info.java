/**
 * The rule that orders requests without an epoch: admin requests, offset commits and deletions of offsets.
 *
 * <p>A request is compared with the last change that another connection has made to one of its resources. If that
 * change may have been sent after the request reached the broker, the request fails with {@code NOT_CONTROLLER}, or
 * {@code COORDINATOR_NOT_AVAILABLE} for offsets. If the change was sent earlier, but after the connection's previous
 * response, the network may have delayed the request, so the broker first confirms that the client still waits. Any
 * other request is applied.
 *
 * <p>A resource is a topic name, one setting of a topic or broker, a partition's assignment, a user, a quota, or one
 * offset of a group. A request for a topic also depends on its name. An ACL conflicts with a deletion that matches its
 * principal and resource name. A request that makes no difference conflicts with nothing.
 *
 * <p>A broker also drops an admin request whose client has closed the connection, that may have arrived before the
 * broker's last unfencing, or whose timeout has passed since it was read.
 */
@NullMarked
package io.runflat.control.ordering;

import org.jspecify.annotations.NullMarked;
