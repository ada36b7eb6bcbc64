/** Copies a cluster's topics, records and group offsets from its object store into another cluster, as a client. */
@NullMarked
package io.runflat.kafka.restore;

import org.jspecify.annotations.NullMarked;
