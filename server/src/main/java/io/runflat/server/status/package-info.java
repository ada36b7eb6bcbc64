/** Collects the state and the load of a cluster, for the operator commands and the overview page. */
@NullMarked
package io.runflat.server.status;

import org.jspecify.annotations.NullMarked;
