/** Client connections: concurrent requests, timeouts and ordered responses. */
@NullMarked
package io.runflat.kafka.connection;

import org.jspecify.annotations.NullMarked;
