/** Client connections: framing, memory limits, concurrent requests and ordered responses. */
@NullMarked
package io.runflat.kafka.network;

import org.jspecify.annotations.NullMarked;
