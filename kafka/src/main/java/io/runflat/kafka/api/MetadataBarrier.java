package io.runflat.kafka.api;

import io.runflat.common.CodeProbes;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.replication.Confirmation;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Decides when the broker's image is recent enough for a request. Thread-safe. */
public final class MetadataBarrier {
    /** Covers the election of a controller. The client then repeats the request on another connection. */
    private static final long LEASE_TIMEOUT_MS = 2_000;

    private static final short KAFKAJS_METADATA_VERSION = 6;

    /** The software of a connection that has not sent ApiVersions, or no known name in it. */
    private static final Set<ClientSoftware> UNIDENTIFIED_SOFTWARE =
            EnumSet.of(ClientSoftware.OTHER, ClientSoftware.OTHER_NAMED, ClientSoftware.LIKE_KAFKA_PYTHON);

    /**
     * A leader confirms its leadership for these itself, and rejects with an error that makes every client refresh its
     * metadata at once. After a closed connection, franz-go would only retry on the same broker.
     */
    private static final Set<ApiKeys> LEADER_APIS =
            EnumSet.of(ApiKeys.PRODUCE, ApiKeys.FETCH, ApiKeys.LIST_OFFSETS, ApiKeys.OFFSET_FOR_LEADER_EPOCH);

    /**
     * These return what admin requests change, and carry no epoch by which a client could reject an old value. Metadata
     * and DescribeCluster are not among them, since clients need those while no controller is up.
     */
    private static final Set<ApiKeys> LINEARIZABLE_APIS = EnumSet.of(
            ApiKeys.DESCRIBE_CONFIGS,
            ApiKeys.DESCRIBE_ACLS,
            ApiKeys.DESCRIBE_CLIENT_QUOTAS,
            ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
            ApiKeys.LIST_PARTITION_REASSIGNMENTS);

    private final Shards shards;

    public MetadataBarrier(Shards shards) {
        this.shards = shards;
    }

    /** See {@link Shards#isIsolated}. */
    boolean isBrokerIsolated() {
        return shards.isIsolated();
    }

    /**
     * Returns whether an isolated broker must respond to {@code request} with the other brokers and no topic. KafkaJS
     * reconnects to its bootstrap broker without ApiVersions, and tries no other one until it has a broker list. It
     * asks again for omitted topics. Its admin client would report them as missing, and never allows topic creation.
     */
    public static boolean requiresBrokerList(Object request, RequestContext context) {
        return request instanceof MetadataRequestData metadata
                && context.getVersion() == KAFKAJS_METADATA_VERSION
                && metadata.topics() != null
                && metadata.allowAutoTopicCreation()
                && UNIDENTIFIED_SOFTWARE.contains(context.getClientSoftware());
    }

    /** Runs {@code handler}, later and on a worker if it needs a new lease, or closes the connection. */
    void admitRequest(ApiKeys key, Object request, RequestContext context, Runnable handler) {
        if (shards.isIsolated() && !LEADER_APIS.contains(key) && !requiresBrokerList(request, context)) {
            CodeProbes.recordHit("kafka.request_refused_while_isolated");
            context.closeConnection(
                    "this broker is cut off from the controllers, so another one must answer " + key.name);
        } else if (LINEARIZABLE_APIS.contains(key)) {
            runAfterLease(key, context, handler);
        } else {
            handler.run();
        }
    }

    /** A lease from before the request does not suffice: a fencing by probe lets later changes complete within it. */
    private void runAfterLease(ApiKeys key, RequestContext context, Runnable handler) {
        Shard shard = shards.getShards().getFirst();
        long startNanos = shard.getLoop().getClock().getMonotonicNanos();
        shard.getLoop()
                .execute(() -> shard.awaitLease(startNanos, LEASE_TIMEOUT_MS, result -> {
                    if (result == Confirmation.CONFIRMED) {
                        context.runOnWorker(handler);
                    } else {
                        context.closeConnection("no controller has confirmed this broker's metadata for " + key.name
                                + " within " + LEASE_TIMEOUT_MS + " ms");
                    }
                }));
    }
}
