/**
 * The follower role: subscribes to the leader's log, appends it and reports progress. Owned by the shard's event loop.
 */
@NullMarked
package io.runflat.replication.follower;

import org.jspecify.annotations.NullMarked;
