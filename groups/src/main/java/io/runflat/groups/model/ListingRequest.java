package io.runflat.groups.model;

import io.runflat.control.protocol.RequestOrigin;

/**
 * One of the requests that a client sends to each broker to list all groups.
 *
 * @param connectionKey equal for the requests of one connection
 * @param clientIdHash relates this request to the client's requests on other brokers
 */
public record ListingRequest(Scope scope, Object connectionKey, int clientIdHash, RequestOrigin origin) {
    /** The offsets partitions that a response always contains. Each scope includes the preceding one. */
    public enum Scope {
        /** Those that the broker leads when the request arrives. */
        LED_PARTITIONS,
        /** Those of the connection's previous response, until the client has requested them from their coordinator. */
        PREVIOUS_PARTITIONS,
        /** Those of which the broker has a replica. Requires a client that removes duplicates. */
        REPLICATED_PARTITIONS
    }
}
