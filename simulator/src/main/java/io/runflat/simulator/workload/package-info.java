/** Producers, consumers and group members that speak the Kafka protocol, and the administrator. */
@NullMarked
package io.runflat.simulator.workload;

import org.jspecify.annotations.NullMarked;
