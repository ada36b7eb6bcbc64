package io.runflat.simulator.workload;

import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import java.util.List;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Fetches the offset of the group that has the name of a transactional ID, with {@code require_stable}. */
final class StableOffsetReader {
    private static final long MAX_INTERVAL_MS = 400;

    /** How long a coordinator holds a fetch of pending offsets. */
    private static final int MAX_WAIT_MS = 500;

    private final TransactionWorkload workload;
    private final String groupId;
    private final CoordinatorConnection connection;
    private long nextFetchMs;
    private boolean finished;

    StableOffsetReader(TransactionWorkload workload, String groupId) {
        this.workload = workload;
        this.groupId = groupId;
        this.connection =
                new CoordinatorConnection(new KafkaClient(workload.cluster, ClientPolicy.JAVA), groupId, this);
    }

    boolean isFinished() {
        return finished;
    }

    void fetchOffset(boolean isFinal) {
        if (finished || workload.scheduler.getNowMs() < nextFetchMs || !connection.prepareRequest()) {
            return;
        }
        nextFetchMs = workload.scheduler.getNowMs() + workload.random.nextLong(MAX_INTERVAL_MS);
        var topic = new OffsetFetchRequestData.OffsetFetchRequestTopics()
                .setName(workload.topicName)
                .setPartitionIndexes(List.of(0));
        OffsetFetchRequestData request = new OffsetFetchRequestData()
                .setRequireStable(true)
                .setGroups(List.of(new OffsetFetchRequestData.OffsetFetchRequestGroup()
                        .setGroupId(groupId)
                        .setTopics(List.of(topic))));
        long minOffset = workload.checker.getMinGroupOffset(groupId);
        connection.sendRequest(request, MAX_WAIT_MS, OffsetFetchResponseData.class, response -> {
            var group = response.groups().getFirst();
            if (connection.handleError(Errors.forCode(group.errorCode()))) {
                var result = group.topics().getFirst().partitions().getFirst();
                if (connection.handleError(Errors.forCode(result.errorCode()))) {
                    workload.checker.checkGroupOffset(groupId, minOffset, result.committedOffset());
                    finished = isFinal;
                }
            }
        });
    }

    @Override
    public String toString() {
        return "offset reader of " + groupId;
    }
}
