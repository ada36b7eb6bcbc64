package io.runflat.kafka.offset;

import io.runflat.common.LogPosition;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.kafka.protocol.RequestTimeouts;
import io.runflat.kafka.protocol.ResponseElements;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Partition;
import io.runflat.replication.Shards;
import java.util.Objects;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** OffsetForLeaderEpoch. */
public final class EpochEndApi implements ApiFamily {
    /** The only version of OffsetForLeaderEpoch that librdkafka sends. The Java client sends later ones. */
    private static final short LIBRDKAFKA_EPOCH_QUERY_VERSION = 2;

    private final Shards shards;

    public EpochEndApi(Shards shards) {
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.OFFSET_FOR_LEADER_EPOCH,
                2,
                4,
                OffsetForLeaderEpochRequestData.class,
                AccessRule.checkInHandler(),
                this::findEpochEnds);
    }

    private void findEpochEnds(OffsetForLeaderEpochRequestData request, RequestContext context) {
        short version = context.getVersion();
        OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData()
                .setTopics(new OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResultCollection(
                        request.topics().size()));
        LeaderCalls calls = new LeaderCalls(
                shards, context.getPermissions(), AclOperation.DESCRIBE, () -> context.sendResponse(response));
        for (OffsetForLeaderTopic topic : request.topics()) {
            OffsetForLeaderTopicResult topicResult =
                    ResponseElements.createOffsetForLeaderTopicResult().setTopic(topic.topic());
            response.topics().add(topicResult);
            for (OffsetForLeaderPartition partition : topic.partitions()) {
                EpochEndOffset result = new EpochEndOffset().setPartition(partition.partition());
                topicResult.partitions().add(result);
                calls.addCall(
                        topic.topic(),
                        partition.partition(),
                        partition.currentLeaderEpoch(),
                        error -> result.setErrorCode(error.code()),
                        (leader, call) -> respondToEpochQuery(leader, call, partition.leaderEpoch(), version, result));
            }
        }
        calls.startCalls(RequestTimeouts.DEFAULT_MS);
    }

    private static void respondToEpochQuery(
            Partition leader, LeaderCall call, int epoch, short version, EpochEndOffset result) {
        if (!call.confirmLeadership(leader)) {
            call.retryOrFail(Errors.NOT_LEADER_OR_FOLLOWER);
            return;
        }
        call.completeWithResult(() -> {
            LogPosition end = findEpochEnd(leader, epoch, version);
            if (end != null) {
                // A consumer seeks to the result and commits it, so it must not have the epoch of a deleted topic.
                TopicInfo topic = leader.getTopic();
                int endEpoch = topic.isPredecessorEpoch(end.epoch())
                        ? Objects.requireNonNull(topic.creation()).leaderEpoch()
                        : end.epoch();
                result.setLeaderEpoch(endEpoch).setEndOffset(end.offset());
            }
        });
    }

    /**
     * librdkafka compares the result with its position at the time of the response. A fetch from the previous leader
     * may have moved that into a later epoch, and it would then assume a truncation and skip or repeat records. So it
     * gets the end of the previous leader's epoch, unless a forced election may really have truncated what it has read.
     */
    private static @Nullable LogPosition findEpochEnd(Partition leader, int epoch, short version) {
        LogPosition storedEnd = leader.getEpochHistory().findEpochEnd(epoch);
        PartitionInfo info = leader.getInfo();
        boolean isEpochIntact = storedEnd != null && storedEnd.epoch() == epoch && info.forcedElectionEpoch() <= epoch;
        boolean includesLaterEpochs = version == LIBRDKAFKA_EPOCH_QUERY_VERSION && isEpochIntact;
        return Partitions.findEpochEnd(leader, includesLaterEpochs ? Math.max(epoch, info.leaderEpoch() - 1) : epoch);
    }
}
