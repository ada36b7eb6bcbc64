/**
 * The leader role: appends, the high watermark, ISR proposals and the streams to followers. Owned by the shard's event
 * loop.
 */
@NullMarked
package io.runflat.replication.leader;

import org.jspecify.annotations.NullMarked;
