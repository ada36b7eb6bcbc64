package io.runflat.kafka.api;

/** A set of related handlers. */
@FunctionalInterface
public interface ApiFamily {
    void registerHandlers(ApiRegistry registry);
}
