/** Clients that call the replicas and the group coordinators on the brokers' event loops. */
@NullMarked
package io.runflat.simulator.workload;

import org.jspecify.annotations.NullMarked;
