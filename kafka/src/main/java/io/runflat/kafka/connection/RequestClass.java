package io.runflat.kafka.connection;

import io.runflat.kafka.memory.ClientMemory.Pool;
import org.apache.kafka.common.protocol.ApiKeys;

/** How the requests of an API are admitted and where their handler runs. A new API is {@link #ADMIN} by default. */
enum RequestClass {
    PRODUCE,

    /** One per connection until its response is written. */
    FETCH,

    /** Changes the connection's session, so it runs on the connection's loop. */
    SASL,

    /** The work and the response are proportional to the request. */
    PROPORTIONAL,

    /** The response can be far larger than the request. The handler moves large results to a worker. */
    QUERY,

    /** Like {@link #QUERY}, but it can be a leave or the report of a revocation, which counts after a close. */
    CONSUMER_HEARTBEAT,

    /** Like {@link #QUERY}, but the handler always runs on a worker. */
    ADMIN;

    /** The two frequent APIs avoid the hash table of {@link ApiKeys}. */
    static RequestClass classifyApi(short apiKey) {
        if (apiKey == ApiKeys.PRODUCE.id || apiKey == ApiKeys.FETCH.id) {
            return apiKey == ApiKeys.PRODUCE.id ? PRODUCE : FETCH;
        }

        if (!ApiKeys.hasId(apiKey)) {
            return PROPORTIONAL;
        }
        return switch (ApiKeys.forId(apiKey)) {
            case SASL_HANDSHAKE, SASL_AUTHENTICATE -> SASL;
            case API_VERSIONS,
                    INIT_PRODUCER_ID,
                    ADD_PARTITIONS_TO_TXN,
                    ADD_OFFSETS_TO_TXN,
                    TXN_OFFSET_COMMIT,
                    END_TXN,
                    FIND_COORDINATOR,
                    HEARTBEAT,
                    LEAVE_GROUP,
                    OFFSET_COMMIT,
                    LIST_OFFSETS,
                    OFFSET_FOR_LEADER_EPOCH,
                    DELETE_RECORDS -> PROPORTIONAL;
            case METADATA, OFFSET_FETCH, JOIN_GROUP, SYNC_GROUP, DESCRIBE_CLUSTER -> QUERY;
            case CONSUMER_GROUP_HEARTBEAT -> CONSUMER_HEARTBEAT;
            default -> ADMIN;
        };
    }

    /** Returns whether the API would invalidate or miss an earlier OffsetCommit that the coordinator still holds. */
    static boolean mustFollowCommits(short apiKey) {
        return apiKey == ApiKeys.JOIN_GROUP.id
                || apiKey == ApiKeys.LEAVE_GROUP.id
                || apiKey == ApiKeys.CONSUMER_GROUP_HEARTBEAT.id
                || apiKey == ApiKeys.OFFSET_FETCH.id;
    }

    /** Returns whether a coordinator orders the API's requests by their arrival. */
    static boolean changesOffsets(ApiKeys apiKey) {
        return apiKey == ApiKeys.OFFSET_COMMIT
                || apiKey == ApiKeys.TXN_OFFSET_COMMIT
                || apiKey == ApiKeys.OFFSET_DELETE
                || apiKey == ApiKeys.DELETE_GROUPS;
    }

    /**
     * A connection has one incomplete request of these classes, so it sees the size of each response before the next.
     */
    boolean isExclusive() {
        return this == QUERY || this == CONSUMER_HEARTBEAT || this == ADMIN;
    }

    /**
     * Ordinary clients send large requests of these classes all the time, so they wait for memory without a timeout.
     */
    boolean carriesRecords() {
        return this == PRODUCE || this == FETCH;
    }

    /** Whether a request still counts after the client has closed the connection. */
    boolean hasEffectWithoutResponse() {
        return this == PRODUCE || this == PROPORTIONAL || this == CONSUMER_HEARTBEAT;
    }

    boolean runsOnWorker(boolean isLargeRequest) {
        return this == ADMIN
                || (isLargeRequest && (this == QUERY || this == CONSUMER_HEARTBEAT || this == PROPORTIONAL));
    }

    Pool getHeapPool() {
        return switch (this) {
            case PRODUCE -> Pool.PRODUCE_HEAP;
            case FETCH -> Pool.FETCH_HEAP;
            default -> Pool.OTHER_HEAP;
        };
    }

    Pool getResponsePool() {
        return this == FETCH ? Pool.RESPONSES : Pool.OTHER_RESPONSES;
    }
}
