/** The connections, metadata and policies that simulated Kafka clients share. */
@NullMarked
package io.runflat.simulator.client;

import org.jspecify.annotations.NullMarked;
