/** Measures the traffic and the size of the replicas, and reports them to the controller's balancer. */
@NullMarked
package io.runflat.replication.load;

import org.jspecify.annotations.NullMarked;
