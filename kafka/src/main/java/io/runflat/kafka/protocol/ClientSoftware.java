package io.runflat.kafka.protocol;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.runflat.replication.ClientProfile;
import io.runflat.replication.ForwardingPolicy;
import java.util.Objects;
import org.apache.kafka.common.protocol.ApiKeys;

/** The client library of a connection, by the software name in its ApiVersions request. */
public enum ClientSoftware {
    JAVA,
    KAFKA_PYTHON,
    /**
     * Has not sent ApiVersions, and has started with correlation ID 1. kafka-python does so on all connections but its
     * first, whereas KafkaJS, Sarama and franz-go start with 0. A false match costs only time or a retry.
     */
    LIKE_KAFKA_PYTHON,
    /** Including Confluent's bindings, which send their own names. */
    LIBRDKAFKA,
    /**
     * Has no software name, and is recognized by its version of ApiVersions, which Java clients before 2.4 send too.
     */
    KAFKAJS,
    FRANZ_GO,
    /** Has sent a software name that no other constant has, as Sarama or a wrapper of librdkafka does. */
    OTHER_NAMED,
    OTHER;

    private static final AttributeKey<ClientSoftware> KEY = AttributeKey.valueOf(ClientSoftware.class, "software");

    public static void recordName(Channel channel, String softwareName) {
        if (!softwareName.isEmpty()) {
            channel.attr(KEY).set(classifyName(softwareName));
        }
    }

    public static void recordFirstRequest(Channel channel, ApiKeys apiKey, int correlationId) {
        if (apiKey != ApiKeys.API_VERSIONS && correlationId == 1) {
            channel.attr(KEY).set(LIKE_KAFKA_PYTHON);
        }
    }

    public static void recordKafkaJs(Channel channel) {
        channel.attr(KEY).compareAndSet(null, KAFKAJS);
    }

    public static boolean hasName(Channel channel) {
        ClientSoftware software = channel.attr(KEY).get();
        return software != null && software != KAFKAJS && software != LIKE_KAFKA_PYTHON;
    }

    /** Thread-safe. */
    public static ClientSoftware getSoftware(Channel channel) {
        return Objects.requireNonNullElse(channel.attr(KEY).get(), OTHER);
    }

    /**
     * kafka-python and older versions of franz-go send ApiVersions only on their first connection, so their default
     * client IDs stand in for the name.
     */
    public static ClientSoftware getSoftware(Channel channel, String clientId) {
        ClientSoftware software = getSoftware(channel);
        if (software != OTHER && software != OTHER_NAMED && software != KAFKAJS && software != LIKE_KAFKA_PYTHON) {
            return software;
        }
        if (clientId.startsWith("kafka-python")) {
            return KAFKA_PYTHON;
        }
        return clientId.equals("kgo") ? FRANZ_GO : software;
    }

    /**
     * The Java client and kafka-python put each rejected batch, unchanged, at the front of their queue. kafka-python
     * reuses the sequences of a failed batch. KafkaJS and Sarama give a retry the current time.
     */
    public ClientProfile createProfile() {
        boolean isKnownProducer = this == JAVA || this == KAFKA_PYTHON || this == LIBRDKAFKA;
        return new ClientProfile(
                isKnownProducer || this == LIKE_KAFKA_PYTHON
                        ? ForwardingPolicy.ALWAYS
                        : ForwardingPolicy.AFTER_HANDOVER,
                /* reversesRetries= */ this == JAVA || closesAtUnexpectedInput(),
                /* hasUniqueSequences= */ this == JAVA,
                /* keepsTimestampsInRetries= */ isKnownProducer || this == FRANZ_GO,
                /* retriesPartitionsIndependently= */ isKnownProducer,
                /* mayInferAcknowledgments= */ mayBeLibrdkafka());
    }

    /** Every version of librdkafka with transactions sends a software name, which a wrapper can replace. */
    public boolean mayBeLibrdkafka() {
        return this == LIBRDKAFKA || this == OTHER_NAMED;
    }

    /** These close a connection that becomes readable without a request in flight, and refresh their metadata. */
    public boolean closesAtUnexpectedInput() {
        return this == KAFKA_PYTHON || this == LIKE_KAFKA_PYTHON;
    }

    /**
     * Returns whether the client asks for metadata on an open connection if it has one. If it reconnects to a former
     * leader for each retry, it may never ask another broker.
     */
    public boolean prefersOpenConnection() {
        return this == JAVA || this == LIBRDKAFKA;
    }

    /**
     * Returns whether the client must repeat an EndTxn or TxnOffsetCommit after a disconnect. Only the connections that
     * may be of KafkaJS or kafka-python are exempt. KafkaJS repeats neither, and is {@link #OTHER} on most of them.
     * kafka-python drops the request if the coordinator is the same.
     */
    public boolean repeatsTransactionRequests() {
        return this != OTHER && this != KAFKAJS && this != KAFKA_PYTHON && this != LIKE_KAFKA_PYTHON;
    }

    /** kafka-python 2.3 blocks for good after any error in a TxnOffsetCommit response. */
    public boolean handlesTxnOffsetCommitErrors() {
        return this != KAFKA_PYTHON && this != LIKE_KAFKA_PYTHON;
    }

    private static ClientSoftware classifyName(String softwareName) {
        return switch (softwareName) {
            case "apache-kafka-java" -> JAVA;
            case "kafka-python" -> KAFKA_PYTHON;
            case "kgo" -> FRANZ_GO;
            default ->
                softwareName.contains("rdkafka") || softwareName.startsWith("confluent-kafka")
                        ? LIBRDKAFKA
                        : OTHER_NAMED;
        };
    }
}
