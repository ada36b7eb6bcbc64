/**
 * The wire format between followers and leaders.
 *
 * <p>A follower shard holds one connection with each leader shard. A connection multiplexes one stream per partition.
 * Each message is a header and any number of entries, so its cost follows the partitions that changed.
 */
@NullMarked
package io.runflat.replication.protocol;

import org.jspecify.annotations.NullMarked;
