package io.runflat.kafka.offset;

import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.DeleteRecordsRequest.Deletion;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.kafka.admin.ControllerBatch;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.RequestTimeouts;
import io.runflat.kafka.protocol.ResponseElements;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Partition;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * DeleteRecords, in three steps for all partitions of a request: the leaders fix the offsets, the controller stores
 * them, and the leaders commit them as their log starts.
 */
public final class DeleteRecordsApi implements ApiFamily {
    private final Shards shards;
    private final ControllerChannel controller;

    public DeleteRecordsApi(Shards shards, ControllerChannel controller) {
        this.shards = shards;
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DELETE_RECORDS,
                0,
                2,
                DeleteRecordsRequestData.class,
                AccessRule.checkInHandler(),
                (request, context) -> new Operation(request, context).resolveOffsets());
    }

    private final class Operation {
        private final DeleteRecordsRequestData request;
        private final RequestContext context;
        private final RequestOrigin origin;
        private final int timeoutMs;
        private final ControllerBatch<Deletion, Outcome> batch;
        private final DeleteRecordsResponseData response;
        private final List<RecordDeletion> deletions = new ArrayList<>();

        Operation(DeleteRecordsRequestData request, RequestContext context) {
            this.request = request;
            this.context = context;
            this.origin = context.getOrigin();
            this.timeoutMs = RequestTimeouts.limitTimeout(request.timeoutMs());
            this.batch = new ControllerBatch<>(controller, context, request.timeoutMs());
            this.response = new DeleteRecordsResponseData()
                    .setTopics(new DeleteRecordsResponseData.DeleteRecordsTopicResultCollection(
                            request.topics().size()));
        }

        void resolveOffsets() {
            LeaderCalls calls = createCalls(() -> context.getLoop().execute(this::confirmClient));
            for (DeleteRecordsTopic topic : request.topics()) {
                DeleteRecordsTopicResult topicResult = ResponseElements.createDeleteRecordsTopicResult()
                        .setPartitions(new DeleteRecordsResponseData.DeleteRecordsPartitionResultCollection(
                                topic.partitions().size()))
                        .setName(topic.name());
                response.topics().add(topicResult);
                for (DeleteRecordsPartition partition : topic.partitions()) {
                    DeleteRecordsPartitionResult result = ResponseElements.createDeleteRecordsPartitionResult()
                            .setPartitionIndex(partition.partitionIndex())
                            .setLowWatermark(-1);
                    topicResult.partitions().add(result);
                    RecordDeletion deletion = new RecordDeletion(partition.offset(), origin, timeoutMs, result);
                    deletions.add(deletion);
                    calls.addCall(
                            topic.name(),
                            partition.partitionIndex(),
                            Partition.ANY_EPOCH,
                            deletion::setError,
                            deletion::resolveOffset);
                }
            }
            calls.startCalls(timeoutMs);
        }

        /**
         * A client that has gone may have written further records before the request arrived. The controller cannot
         * detect that conflict, so every request waits. At most half of the timeout goes to the wait for a close.
         */
        private void confirmClient() {
            long remainingMs = getRemainingMs();
            long nowNanos = context.getLoop().getClock().getMonotonicNanos();
            if (remainingMs <= 0 || !origin.isConnected().getAsBoolean()) {
                deletions.stream()
                        .filter(deletion -> !deletion.hasFailed())
                        .forEach(deletion -> deletion.setError(Errors.REQUEST_TIMED_OUT));
                context.sendResponse(response);
            } else if (deletions.stream().allMatch(RecordDeletion::hasFailed)) {
                context.sendResponse(response);
            } else if (origin.confirmClient(remainingMs > timeoutMs / 2 ? nowNanos : origin.getCloseDeadlineNanos())) {
                context.runOnWorker(this::storeOffsets);
            } else {
                context.getLoop().scheduleMs(RequestOrigin.CONFIRMATION_POLL_MS, this::confirmClient);
            }
        }

        private void storeOffsets() {
            deletions.removeIf(RecordDeletion::hasFailed);
            if (shards.getImage().clusterVersion() >= ClusterVersion.DELETED_PREFIXES) {
                deletions.forEach(deletion -> batch.addElement(deletion.getResolvedDeletion(), deletion::setOutcome));
            }
            batch.sendRequest(DeleteRecordsRequest::new, Outcome.Response::outcomes, this::commitOffsets);
        }

        private void commitOffsets() {
            deletions.removeIf(RecordDeletion::hasFailed);
            LeaderCalls calls = createCalls(() -> context.sendResponse(response));
            for (RecordDeletion deletion : deletions) {
                calls.addAuthorizedCall(
                        deletion.getResolvedDeletion().partitionId(),
                        Partition.ANY_EPOCH,
                        deletion::setError,
                        deletion::commitOffset);
            }
            calls.startCalls(Math.max(0, getRemainingMs()));
        }

        private long getRemainingMs() {
            long ageNanos = context.getLoop().getClock().getMonotonicNanos() - origin.readTimeNanos();
            return timeoutMs - TimeUnit.NANOSECONDS.toMillis(ageNanos);
        }

        private LeaderCalls createCalls(Runnable onComplete) {
            return new LeaderCalls(shards, context.getPermissions(), AclOperation.DELETE, onComplete);
        }
    }
}
