/** Decides what happens to each batch that is submitted to a replica. Owned by the shard's event loop. */
@NullMarked
package io.runflat.replication.admission;

import org.jspecify.annotations.NullMarked;
