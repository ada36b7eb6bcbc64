package io.runflat.kafka.fetch;

import io.runflat.common.PartitionId;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.protocol.LeaderHint;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Builds one response. A full response lists every partition, and an incremental one those that changed. */
final class FetchResponseBuilder {
    private static final int MIN_STORAGE_ERROR_VERSION = 6;
    private static final int MIN_CONTROL_FILTER_VERSION = 11;

    private final InFlightRequest context;
    private final int brokerId;
    private final Shards shards;
    private final boolean incremental;
    private final int sessionId;

    FetchResponseBuilder(InFlightRequest context, int brokerId, Shards shards, int sessionId, boolean incremental) {
        this.context = context;
        this.brokerId = brokerId;
        this.shards = shards;
        this.incremental = incremental;
        this.sessionId = sessionId;
    }

    boolean isIncremental() {
        return incremental;
    }

    /** Returns the session to the connection's loop, so the caller must not use it afterwards. */
    void sendResponse(FetchSession session, List<RecordBuffer> buffers) {
        Collection<FetchSessionPartition> partitions =
                incremental ? session.getVisitedPartitions() : session.getPartitions();
        Runnable step = new Encoding(this, partitions, session, buffers);
        if (partitions.size() > FetchOperation.MAX_INLINE_PARTITION_COUNT) {
            context.runOnWorker(step);
        } else {
            context.runStep(step);
        }
    }

    private void encodeResponse(Collection<FetchSessionPartition> partitions, FetchSession session) {
        // Older clients, and some that do not use read_committed, deliver a control batch as a record.
        boolean filtersControlBatches = context.getClientSoftware() == ClientSoftware.LIBRDKAFKA
                || (session.readsCommitted() && context.getVersion() >= MIN_CONTROL_FILTER_VERSION);
        Permissions permissions = context.getPermissions();
        boolean permissionsChanged = !session.wasCheckedAgainst(permissions);
        FetchResponse response = new FetchResponse(context.getVersion(), sessionId);
        for (FetchSessionPartition partition : partitions) {
            FetchResult result = partition.takeResult(!incremental, filtersControlBatches);
            if (result != null) {
                if (permissionsChanged && !isReadable(partition.getTopic(), permissions)) {
                    // Access was revoked during the wait, so the records may be newer than the revocation.
                    result = new FetchResult(result.partitionIndex);
                    result.error = Errors.TOPIC_AUTHORIZATION_FAILED;
                }
                if (result.error != Errors.NONE) {
                    adaptError(partition, result, session.getRackRouter().getClientRack());
                }
                response.addResult(partition.getTopic(), result);
                recordTraffic(partition.getPartitionId(), result.records);
            }
        }
        response.setThrottleTimeMs(context.chargeFetchQuota(response.getRecordBytes()));
        context.writeResponse(response);
    }

    private void recordTraffic(@Nullable PartitionId partitionId, @Nullable BufferedRecords records) {
        if (partitionId != null && records != null) {
            context.getConnection()
                    .getMetrics()
                    .getTraffic()
                    .recordTopic(partitionId.topicId(), 0, records.getSizeBytes());
        }
    }

    private boolean isReadable(TopicReference topic, Permissions permissions) {
        return permissions.isAllowedOnTopic(AclOperation.READ, topic, topic.findTopic(shards.getImage()));
    }

    private void adaptError(FetchSessionPartition partition, FetchResult result, String clientRack) {
        if (result.error == Errors.KAFKA_STORAGE_ERROR && context.getVersion() < MIN_STORAGE_ERROR_VERSION) {
            result.error = Errors.NOT_LEADER_OR_FOLLOWER;
        }
        LeaderHint hint =
                LeaderHint.findHint(shards, partition.getPartitionId(), result.error.code(), context.getListenerName());
        if (!clientRack.isEmpty()) {
            // After an error from a follower, librdkafka 2.14 moves the partition back to the old leader. A hint in the
            // same response races with that move and can leave the partition there until the next election.
            if (hint != null && result.error == Errors.NOT_LEADER_OR_FOLLOWER) {
                redirectToLeader(partition, result, hint);
            }
        } else if (hint != null && hint.leaderEpoch() > partition.getPosition().currentLeaderEpoch()) {
            result.hint = hint;
        }
    }

    /**
     * Replaces the error with a preferred replica. KafkaJS, librdkafka 2.0 and Java 3.2 stay with their preferred
     * replica after the error, and only librdkafka reads the preferred replica of a result that has one.
     *
     * <p>KafkaJS, which sends no leader epoch, keeps a preferred replica for 5 minutes even if that broker is dead or
     * unknown to it. So it gets one only in place of another. Otherwise the error makes it refresh its metadata.
     */
    private void redirectToLeader(FetchSessionPartition partition, FetchResult result, LeaderHint hint) {
        int clientEpoch = partition.getPosition().currentLeaderEpoch();
        if ((clientEpoch >= 0 && clientEpoch != hint.leaderEpoch())
                || hint.leader().id() == brokerId) {
            return;
        }
        if (clientEpoch >= 0 || partition.isPreferredByClient()) {
            result.error = Errors.NONE;
            result.preferredReplicaId = hint.leader().id();
        } else {
            partition.recordRejection();
        }
    }

    private record Encoding(
            FetchResponseBuilder builder,
            Collection<FetchSessionPartition> partitions,
            FetchSession session,
            List<RecordBuffer> buffers)
            implements Runnable {
        @Override
        public void run() {
            try {
                builder.encodeResponse(partitions, session);
            } finally {
                buffers.forEach(RecordBuffer::releaseBuffers);
            }
        }
    }
}
