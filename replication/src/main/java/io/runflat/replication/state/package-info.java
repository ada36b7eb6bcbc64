/** The state that both roles of a replica share. Everything here is owned by one shard's event loop. */
@NullMarked
package io.runflat.replication.state;

import org.jspecify.annotations.NullMarked;
