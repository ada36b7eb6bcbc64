package io.runflat.simulator.client;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulationScheduler;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's view of one topic. It changes only after an error or with a leader hint, because the periodic refresh of
 * stock clients takes longer than a run.
 */
public final class TopicMetadata {
    private static final Logger LOG = LoggerFactory.getLogger(TopicMetadata.class);
    private static final int NO_EPOCH = -1;

    private final SimulationScheduler scheduler;
    private final KafkaClient client;
    private final String topicName;
    private final Runnable updateListener;
    private final boolean ignoresLeaderEpochs;
    private final int[] leaderIds;
    private final int[] leaderEpochs;
    private Uuid topicId = Uuid.ZERO_UUID;
    private boolean refreshing;
    private long nextRefreshMs;

    public TopicMetadata(SimulatedCluster cluster, KafkaClient client, String topicName, Runnable updateListener) {
        this.scheduler = cluster.getScheduler();
        this.client = client;
        this.topicName = topicName;
        this.updateListener = updateListener;
        this.ignoresLeaderEpochs = client.getPolicy().mayIgnoreLeaderEpochs()
                && scheduler.createRandom().nextBoolean();
        this.leaderIds = new int[cluster.getConfig().partitionsPerTopic()];
        this.leaderEpochs = new int[leaderIds.length];
        Arrays.fill(leaderIds, KafkaClient.NO_BROKER);
        Arrays.fill(leaderEpochs, NO_EPOCH);
        client.setDisconnectListener(this::requestRefresh);
    }

    public String getTopicName() {
        return topicName;
    }

    public Uuid getTopicId() {
        return topicId;
    }

    public PartitionId getPartitionId(int index) {
        return new PartitionId(new TopicId(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()), index);
    }

    /** Requests a refresh and returns {@link KafkaClient#NO_BROKER} if no leader is known. */
    public int findLeader(int index) {
        if (leaderIds[index] == KafkaClient.NO_BROKER) {
            requestRefresh();
        }
        return leaderIds[index];
    }

    public boolean ignoresLeaderEpochs() {
        return ignoresLeaderEpochs;
    }

    public int getLeaderEpoch(int index) {
        return ignoresLeaderEpochs ? NO_EPOCH : leaderEpochs[index];
    }

    /** Returns whether the hint names a newer leader, which the client then uses without a backoff. */
    public boolean applyHint(int index, int leaderId, int leaderEpoch) {
        if (ignoresLeaderEpochs || leaderId < 0 || leaderEpoch <= leaderEpochs[index]) {
            return false;
        }
        CodeProbes.recordHit("client.leader_hint_followed");
        leaderIds[index] = leaderId;
        leaderEpochs[index] = leaderEpoch;
        return true;
    }

    public void requestRefresh() {
        if (!refreshing) {
            refreshing = true;
            scheduler.scheduleMs(nextRefreshMs - scheduler.getNowMs(), this::sendRequest);
        }
    }

    private void sendRequest() {
        MetadataRequestData request = new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topicName)));
        int brokerId = client.chooseBroker();
        client.sendRequest(
                brokerId, request, MetadataResponseData.class, response -> handleResponse(brokerId, response));
    }

    private void handleResponse(int brokerId, @Nullable MetadataResponseData response) {
        refreshing = false;
        nextRefreshMs = scheduler.getNowMs() + client.getPolicy().getRetryBackoffMs();
        if (response == null || response.brokers().isEmpty()) {
            requestRefresh();
            return;
        }
        List<Integer> brokerIds =
                response.brokers().stream().map(MetadataResponseBroker::nodeId).toList();
        client.setKnownBrokerIds(brokerIds);
        MetadataResponseTopic topic = response.topics().iterator().next();
        if (topic.errorCode() != Errors.NONE.code()) {
            Arrays.fill(leaderIds, KafkaClient.NO_BROKER);
        } else if (!topic.topicId().equals(topicId)) {
            topicId = topic.topicId();
            Arrays.fill(leaderEpochs, NO_EPOCH);
        }
        for (MetadataResponsePartition partition : topic.partitions()) {
            int index = partition.partitionIndex();
            if (ignoresLeaderEpochs || partition.leaderEpoch() >= leaderEpochs[index]) {
                leaderIds[index] = partition.leaderId();
                leaderEpochs[index] = partition.leaderEpoch();
            }
            if (!brokerIds.contains(leaderIds[index])) {
                leaderIds[index] = KafkaClient.NO_BROKER;
            }
        }
        LOG.trace("{} has leaders {} of {} from broker {}", client.getPolicy(), leaderIds, topicName, brokerId);
        updateListener.run();
    }
}
