package io.runflat.controller.client;

import java.util.function.BooleanSupplier;

/**
 * The Kafka request that a broker passes on to the controller.
 *
 * @param readTimeNanos the monotonic time at which the broker read the request. The client may have sent it long before.
 * @param readDelayNanos for how long the broker had not read the socket before, because earlier requests were waiting
 * @param isConnected whether the client may still wait for the response. Thread-safe.
 */
public record RequestOrigin(long readTimeNanos, long readDelayNanos, BooleanSupplier isConnected) {}
