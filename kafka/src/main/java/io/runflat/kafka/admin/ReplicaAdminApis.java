package io.runflat.kafka.admin;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.message.UnregisterBrokerResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** ElectLeaders, AlterPartitionReassignments, ListPartitionReassignments and UnregisterBroker. */
public final class ReplicaAdminApis implements ApiFamily {
    private final Shards shards;
    private final ControllerChannel controller;

    public ReplicaAdminApis(Shards shards, ControllerChannel controller) {
        this.shards = shards;
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.ELECT_LEADERS,
                0,
                2,
                ElectLeadersRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER),
                this::electLeaders);
        registry.registerApi(
                ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
                0,
                1,
                AlterPartitionReassignmentsRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER),
                this::alterReassignments);
        registry.registerApi(
                ApiKeys.LIST_PARTITION_REASSIGNMENTS,
                0,
                0,
                ListPartitionReassignmentsRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.DESCRIBE),
                this::listReassignments);
        registry.registerApi(
                ApiKeys.UNREGISTER_BROKER,
                0,
                0,
                UnregisterBrokerRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER),
                this::unregisterBroker);
    }

    /** The controller answers for an unknown broker too, because this broker's metadata may be outdated. */
    private void unregisterBroker(UnregisterBrokerRequestData request, RequestContext context) {
        UnregisterBrokerResponseData response = new UnregisterBrokerResponseData();
        ErrorSink errors = (code, message) -> response.setErrorCode(code).setErrorMessage(message);
        BrokerInfo broker = shards.getImage().brokers().get(request.brokerId());
        var batch = new ControllerBatch<UnregisterBrokerRequest, Outcome>(controller, context);
        batch.addElement(
                new UnregisterBrokerRequest(request.brokerId(), broker == null ? -1 : broker.epoch()),
                errors::setOutcome);
        batch.sendRequest(List::getFirst, List::of, () -> context.sendResponse(response));
    }

    private void electLeaders(ElectLeadersRequestData request, RequestContext context) {
        ElectLeadersResponseData response = new ElectLeadersResponseData();
        boolean forced = request.electionType() == ElectionType.UNCLEAN.value;
        if (!forced && request.electionType() != ElectionType.PREFERRED.value) {
            context.sendResponse(response.setErrorCode(Errors.INVALID_REQUEST.code()));
            return;
        }
        ClusterImage image = shards.getImage();
        boolean allPartitions = request.topicPartitions() == null;
        long partitionCount = image.topics().values().stream()
                .mapToLong(topic -> topic.partitions().size())
                .sum();
        if (allPartitions && !context.tryReserveHeap(partitionCount * RequestContext.ITEM_HEAP_BYTES)) {
            context.closeConnection("the heap for requests is too full to elect " + partitionCount + " leaders");
            return;
        }
        Map<String, List<Integer>> selection = allPartitions ? selectAllPartitions(image) : new LinkedHashMap<>();
        if (!allPartitions) {
            request.topicPartitions().forEach(topic -> addSelection(selection, topic.topic(), topic.partitions()));
        }
        var batch = new ControllerBatch<ElectLeadersRequest.Target, ElectLeadersRequest.Result>(
                controller, context, request.timeoutMs());
        selection.forEach(
                (name, indexes) -> response.replicaElectionResults().add(addElections(image, name, indexes, batch)));
        ElectLeadersRequest.Type type = forced ? ElectLeadersRequest.Type.FORCED : ElectLeadersRequest.Type.PREFERRED;
        batch.sendRequest(
                targets -> new ElectLeadersRequest(type, targets, false), ElectLeadersRequest.Response::results, () -> {
                    if (allPartitions) {
                        for (ReplicaElectionResult topic : response.replicaElectionResults()) {
                            topic.partitionResult()
                                    .removeIf(result -> result.errorCode() == Errors.ELECTION_NOT_NEEDED.code());
                        }
                    }
                    context.sendResponse(response);
                });
    }

    /** librdkafka repeats a topic whose partitions are not adjacent in the caller's list. */
    private static void addSelection(Map<String, List<Integer>> selection, String topicName, List<Integer> indexes) {
        selection.computeIfAbsent(topicName, _ -> new ArrayList<>()).addAll(indexes);
    }

    private static ReplicaElectionResult addElections(
            ClusterImage image,
            String topicName,
            List<Integer> indexes,
            ControllerBatch<ElectLeadersRequest.Target, ElectLeadersRequest.Result> batch) {
        ReplicaElectionResult topicResult = new ReplicaElectionResult().setTopic(topicName);
        for (int index : indexes) {
            PartitionResult result = new PartitionResult().setPartitionId(index);
            topicResult.partitionResult().add(result);
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            PartitionId partitionId =
                    Partitions.findPartitionId(image.topicsByName().get(topicName), index);
            PartitionInfo info = partitionId == null ? null : image.findPartition(partitionId);
            if (partitionId == null || info == null) {
                errors.setError(Errors.UNKNOWN_TOPIC_OR_PARTITION, null);
            } else {
                batch.addElement(
                        new ElectLeadersRequest.Target(partitionId, info.leaderEpoch()),
                        election -> errors.setOutcome(election.outcome()));
            }
        }
        return topicResult;
    }

    private void alterReassignments(AlterPartitionReassignmentsRequestData request, RequestContext context) {
        var response = new AlterPartitionReassignmentsResponseData()
                .setAllowReplicationFactorChange(request.allowReplicationFactorChange())
                .setErrorMessage(null);
        var batch = new ControllerBatch<AlterReassignmentsRequest.Reassignment, Outcome>(
                controller, context, request.timeoutMs());
        for (var target : request.topics()) {
            ReassignableTopicResponse topicResult = new ReassignableTopicResponse().setName(target.name());
            response.responses().add(topicResult);
            TopicInfo topic = shards.getImage().topicsByName().get(target.name());
            for (var partition : target.partitions()) {
                var result = new ReassignablePartitionResponse().setPartitionIndex(partition.partitionIndex());
                topicResult.partitions().add(result);
                ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
                PartitionId partitionId = Partitions.findPartitionId(topic, partition.partitionIndex());
                if (partitionId == null) {
                    errors.setError(Errors.UNKNOWN_TOPIC_OR_PARTITION, null);
                } else {
                    batch.addElement(
                            new AlterReassignmentsRequest.Reassignment(partitionId, partition.replicas()),
                            errors::setOutcome);
                }
            }
        }
        batch.sendRequest(
                reassignments -> new AlterReassignmentsRequest(reassignments, request.allowReplicationFactorChange()),
                Outcome.Response::outcomes,
                () -> context.sendResponse(response));
    }

    private void listReassignments(ListPartitionReassignmentsRequestData request, RequestContext context) {
        ClusterImage image = shards.getImage();
        Map<String, List<Integer>> selection =
                request.topics() == null ? selectAllPartitions(image) : new LinkedHashMap<>();
        if (request.topics() != null) {
            request.topics().forEach(topic -> addSelection(selection, topic.name(), topic.partitionIndexes()));
        }
        var response = new ListPartitionReassignmentsResponseData().setErrorMessage(null);
        selection.forEach((name, indexes) -> {
            OngoingTopicReassignment topicResult = new OngoingTopicReassignment().setName(name);
            for (int index : indexes) {
                PartitionId partitionId =
                        Partitions.findPartitionId(image.topicsByName().get(name), index);
                PartitionInfo info = partitionId == null ? null : image.findPartition(partitionId);
                if (info != null && !info.targetReplicas().isEmpty()) {
                    topicResult
                            .partitions()
                            .add(new OngoingPartitionReassignment()
                                    .setPartitionIndex(index)
                                    .setReplicas(info.getAssignedReplicas())
                                    .setAddingReplicas(info.addingReplicas())
                                    .setRemovingReplicas(info.getRemovingReplicas()));
                }
            }
            if (!topicResult.partitions().isEmpty()) {
                response.topics().add(topicResult);
            }
        });
        context.sendResponse(response);
    }

    private static Map<String, List<Integer>> selectAllPartitions(ClusterImage image) {
        Map<String, List<Integer>> selection = new LinkedHashMap<>();
        for (TopicInfo topic : image.topicsByName().values()) {
            selection.put(
                    topic.name(),
                    IntStream.range(0, topic.partitions().size()).boxed().toList());
        }
        return selection;
    }
}
