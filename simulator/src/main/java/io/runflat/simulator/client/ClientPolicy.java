package io.runflat.simulator.client;

import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** What distinguishes the stock clients from each other, with their default settings. */
public enum ClientPolicy {
    JAVA,
    LIBRDKAFKA,
    FRANZ_GO,
    SARAMA;

    /** How a producer resends the failed batches of one partition. */
    public enum RetryMode {
        /** Each failed batch goes to the head of the queue, which reverses pipelined batches. */
        NEWEST_FIRST,
        /** In the order of creation, whatever is still in flight. */
        IN_ORDER,
        /** Only the oldest unacknowledged batch is resent. */
        ONE_AT_A_TIME,
        /** In the order of creation, once all responses have arrived. */
        AFTER_DRAIN
    }

    private static final int MAX_IN_FLIGHT = 5;
    private static final int SARAMA_ATTEMPT_COUNT = 4;

    public short getVersion(ApiKeys key) {
        boolean latest = this == JAVA || this == FRANZ_GO;
        int version = switch (key) {
            case PRODUCE -> latest ? 13 : this == LIBRDKAFKA ? 10 : 7;
            case API_VERSIONS -> 3;
            case FETCH -> latest ? 18 : 16;
            case LIST_OFFSETS -> latest ? 10 : 7;
            case METADATA -> latest ? 13 : 12;
            case INIT_PRODUCER_ID -> latest ? 5 : 4;
            case FIND_COORDINATOR -> latest ? 6 : 2;
            case JOIN_GROUP -> latest ? 9 : 5;
            case SYNC_GROUP -> latest ? 5 : 3;
            case HEARTBEAT -> latest ? 4 : 3;
            case LEAVE_GROUP -> latest ? 5 : 1;
            case CONSUMER_GROUP_HEARTBEAT -> 1;
            case ADD_PARTITIONS_TO_TXN, ADD_OFFSETS_TO_TXN -> 0;
            case TXN_OFFSET_COMMIT -> latest ? 5 : 3;
            case END_TXN -> latest ? 5 : 1;
            case OFFSET_COMMIT, OFFSET_FETCH -> 9;
            default -> throw new IllegalArgumentException("Simulated clients do not send " + key);
        };
        return (short) version;
    }

    public String getSoftwareName() {
        return switch (this) {
            case JAVA -> "apache-kafka-java";
            case LIBRDKAFKA -> "librdkafka";
            case FRANZ_GO -> "kgo";
            case SARAMA -> "sarama";
        };
    }

    public int getDefaultProduceTimeoutMs() {
        return this == JAVA || this == LIBRDKAFKA ? 30_000 : 10_000;
    }

    /** How long the client waits for the response to a request whose own timeout is {@code requestTimeoutMs}. */
    public int getSocketTimeoutMs(int requestTimeoutMs) {
        return switch (this) {
            case JAVA -> requestTimeoutMs;
            case LIBRDKAFKA, FRANZ_GO -> 2 * requestTimeoutMs;
            case SARAMA -> 3 * requestTimeoutMs;
        };
    }

    public int getRetryBackoffMs() {
        return this == FRANZ_GO ? 250 : 100;
    }

    /** The others retry until a delivery timeout that is longer than a run. */
    public int getMaxAttemptCount() {
        return this == SARAMA ? SARAMA_ATTEMPT_COUNT : Integer.MAX_VALUE;
    }

    /** Per partition. franz-go pipelines only after a success from the current leader. */
    public int getMaxInFlightCount(boolean idempotent, boolean lastResponseSucceeded) {
        return switch (this) {
            case JAVA, LIBRDKAFKA -> MAX_IN_FLIGHT;
            case FRANZ_GO -> idempotent && lastResponseSucceeded ? MAX_IN_FLIGHT : 1;
            case SARAMA -> 1;
        };
    }

    public RetryMode getRetryMode(boolean idempotent) {
        return switch (this) {
            case JAVA -> idempotent ? RetryMode.ONE_AT_A_TIME : RetryMode.NEWEST_FIRST;
            case LIBRDKAFKA -> idempotent ? RetryMode.AFTER_DRAIN : RetryMode.IN_ORDER;
            case FRANZ_GO, SARAMA -> RetryMode.AFTER_DRAIN;
        };
    }

    /** Returns whether {@code error} in a Produce response makes the client refresh its metadata. */
    public boolean refreshesMetadataAfter(Errors error) {
        return switch (this) {
            case JAVA, LIBRDKAFKA, SARAMA -> error.exception() instanceof InvalidMetadataException;
            case FRANZ_GO -> error != Errors.REQUEST_TIMED_OUT && error != Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND;
        };
    }

    /** Such a client asks a broker to which it is connected for metadata, so it can depend on that broker alone. */
    boolean prefersOpenConnection() {
        return this == JAVA || this == LIBRDKAFKA;
    }

    /** librdkafka before 2.1 and Sarama take any metadata, and so can return to a deposed leader. */
    boolean mayIgnoreLeaderEpochs() {
        return this == LIBRDKAFKA || this == SARAMA;
    }

    public boolean usesFetchSessions() {
        return this == JAVA || this == FRANZ_GO;
    }
}
