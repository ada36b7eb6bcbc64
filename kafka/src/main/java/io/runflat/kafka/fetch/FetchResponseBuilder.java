package io.runflat.kafka.fetch;

import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.codec.BufferedRecords;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.LeaderHint;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;

/** Builds one response. A full response lists every partition, and an incremental one those that changed. */
final class FetchResponseBuilder {
    private static final int MIN_STORAGE_ERROR_VERSION = 6;
    private static final int MIN_HINT_VERSION = 16;

    private final InFlightRequest context;
    private final int brokerId;
    private final Shards shards;
    private final boolean incremental;
    private final boolean isSessionCached;
    private final FetchResponseData response = new FetchResponseData();
    private final Map<TopicReference, FetchableTopicResponse> topics = new HashMap<>();

    FetchResponseBuilder(
            InFlightRequest context,
            int brokerId,
            Shards shards,
            int sessionId,
            boolean incremental,
            boolean isSessionCached) {
        this.context = context;
        this.brokerId = brokerId;
        this.shards = shards;
        this.incremental = incremental;
        this.isSessionCached = isSessionCached;
        response.setSessionId(sessionId);
    }

    boolean isIncremental() {
        return incremental;
    }

    /** Returns the session to the connection's loop, so the caller must not use it afterwards. */
    void sendResponse(FetchSession session, List<RecordBuffer> buffers, boolean hasRecords) {
        Collection<FetchSessionPartition> partitions =
                incremental ? session.getVisitedPartitions() : session.getPartitions();
        // Without a cached session, only the client's fetch offset can retain the progress over gaps.
        boolean reportsGaps = !isSessionCached && !hasRecords;
        Runnable step = () -> {
            try {
                encodeResponse(partitions, session, reportsGaps);
            } finally {
                buffers.forEach(RecordBuffer::releaseBuffers);
            }
        };
        if (partitions.size() > FetchOperation.MAX_INLINE_PARTITION_COUNT) {
            context.runOnWorker(step);
        } else {
            context.runStep(step);
        }
    }

    private void encodeResponse(
            Collection<FetchSessionPartition> partitions, FetchSession session, boolean reportsGaps) {
        Permissions permissions = context.getPermissions();
        boolean permissionsChanged = !session.wasCheckedAgainst(permissions);
        int recordBytes = 0;
        int smallRangeBytes = 0;
        for (FetchSessionPartition partition : partitions) {
            PartitionData data = partition.takeResult(!incremental, reportsGaps);
            if (data != null) {
                if (permissionsChanged && !isReadable(partition.getTopic(), permissions)) {
                    // Access was revoked during the wait, so the records may be newer than the revocation.
                    data = FetchResponse.partitionResponse(data.partitionIndex(), Errors.TOPIC_AUTHORIZATION_FAILED);
                }
                if (data.errorCode() != Errors.NONE.code()) {
                    adaptError(partition, data, session.getRackRouter().getClientRack());
                }
                if (data.records() instanceof BufferedRecords records) {
                    smallRangeBytes += records.getSmallRangeBytes();
                    recordBytes += records.sizeInBytes();
                }
                getTopicResponse(partition.getTopic()).partitions().add(data);
            }
        }
        context.sendResponse(response.setThrottleTimeMs(context.chargeFetchQuota(recordBytes)), smallRangeBytes);
    }

    private boolean isReadable(TopicReference topic, Permissions permissions) {
        return permissions.isAllowedOnTopic(AclOperation.READ, topic, topic.findTopic(shards.getImage()));
    }

    private FetchableTopicResponse getTopicResponse(TopicReference topic) {
        FetchableTopicResponse topicResponse = topics.get(topic);
        if (topicResponse == null) {
            topicResponse = new FetchableTopicResponse().setTopic(topic.name()).setTopicId(topic.id());
            topics.put(topic, topicResponse);
            response.responses().add(topicResponse);
        }
        return topicResponse;
    }

    private void adaptError(FetchSessionPartition partition, PartitionData data, String clientRack) {
        if (data.errorCode() == Errors.KAFKA_STORAGE_ERROR.code() && context.getVersion() < MIN_STORAGE_ERROR_VERSION) {
            data.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
        }
        LeaderHint hint =
                LeaderHint.findHint(shards, partition.getPartitionId(), data.errorCode(), context.getListenerName());
        if (!clientRack.isEmpty()) {
            // After an error from a follower, librdkafka 2.14 moves the partition back to the old leader. A hint in the
            // same response races with that move and can leave the partition there until the next election.
            if (hint != null && data.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code()) {
                redirectToLeader(partition, data, hint);
            }
            return;
        }
        if (hint == null
                || hint.leaderEpoch() <= partition.getPosition().currentLeaderEpoch()
                || context.getVersion() < MIN_HINT_VERSION) {
            return;
        }
        BrokerAddress leader = hint.leader();
        data.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(hint.leaderEpoch());
        if (response.nodeEndpoints().find(leader.id()) == null) {
            response.nodeEndpoints()
                    .add(new FetchResponseData.NodeEndpoint()
                            .setNodeId(leader.id())
                            .setHost(leader.host())
                            .setPort(leader.port())
                            .setRack(leader.rack()));
        }
    }

    /**
     * Replaces the error with a preferred replica. KafkaJS, librdkafka 2.0 and Java 3.2 stay with their preferred
     * replica after the error, and only librdkafka reads the preferred replica of a result that has one.
     *
     * <p>KafkaJS, which sends no leader epoch, keeps a preferred replica for 5 minutes even if that broker is dead or
     * unknown to it. So it gets one only in place of another. Otherwise the error makes it refresh its metadata.
     */
    private void redirectToLeader(FetchSessionPartition partition, PartitionData data, LeaderHint hint) {
        int clientEpoch = partition.getPosition().currentLeaderEpoch();
        if ((clientEpoch >= 0 && clientEpoch != hint.leaderEpoch())
                || hint.leader().id() == brokerId) {
            return;
        }
        if (clientEpoch >= 0 || partition.isPreferredByClient()) {
            data.setErrorCode(Errors.NONE.code())
                    .setPreferredReadReplica(hint.leader().id());
        } else {
            partition.recordRejection();
        }
    }
}
