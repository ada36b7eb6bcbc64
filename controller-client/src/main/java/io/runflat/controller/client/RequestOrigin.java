package io.runflat.controller.client;

import java.util.function.BooleanSupplier;

/**
 * The Kafka request that a broker passes on to the controller.
 *
 * @param readTimeNanos the monotonic time at which the broker read the request. The client may have sent it long before.
 * @param isConnected whether the client still waits for the response. Thread-safe.
 */
public record RequestOrigin(long readTimeNanos, BooleanSupplier isConnected) {}
