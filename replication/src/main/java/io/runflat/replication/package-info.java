/** Partition replicas as the client-facing modules see them. */
@NullMarked
package io.runflat.replication;

import org.jspecify.annotations.NullMarked;
