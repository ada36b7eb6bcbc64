/** Replaces corrupt segment data with the same batches from another replica. Owned by the shard's event loop. */
@NullMarked
package io.runflat.replication.repair;

import org.jspecify.annotations.NullMarked;
