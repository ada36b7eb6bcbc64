/** The Prometheus endpoint and the health probes. Answering a request never touches a data directory. */
@NullMarked
package io.runflat.server.metrics;

import org.jspecify.annotations.NullMarked;
