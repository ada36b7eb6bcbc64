/** Creates and deletes a broker's replicas, and gives each the role that the metadata assigns. */
@NullMarked
package io.runflat.replication.shard;

import org.jspecify.annotations.NullMarked;
