/** Replaces corrupt and absent ranges of a log with data from other replicas. Owned by the shard's event loop. */
@NullMarked
package io.runflat.replication.repair;

import org.jspecify.annotations.NullMarked;
