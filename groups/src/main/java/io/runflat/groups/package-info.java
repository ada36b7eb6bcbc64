/**
 * Routes consumer group requests to the coordinator of their offsets topic partition.
 *
 * <ul>
 *   <li>Newer changes of an offset wait behind one whose client is being confirmed, which fails after
 *       {@code offsets.commit.timeout.ms}.
 *   <li>A deletion needs an open connection. A commit whose client has closed is stored unless another connection has
 *       changed one of its offsets since the connection's accept, its last awaited commit, or the start of the member's
 *       generation.
 *   <li>Before an offset fetch, the coordinator confirms its leadership with its followers or the controller, and waits
 *       for earlier commits. It writes nothing.
 *   <li>Every other answer needs the same confirmation or a committed write, so a replaced coordinator tells no member
 *       that it still belongs to the group. A coordinator whose leadership is in doubt fails the requests that it holds
 *       within 100 ms.
 *   <li>Each member gets a full session timeout on the new coordinator. If it sends nothing for over a fifth of that,
 *       or for a second while the coordinator moves that often, the next coordinator continues this timeout.
 *   <li>The periodic check of {@code offsets.retention.minutes} uses the cluster time, and also removes unused groups.
 * </ul>
 */
@NullMarked
package io.runflat.groups;

import org.jspecify.annotations.NullMarked;
