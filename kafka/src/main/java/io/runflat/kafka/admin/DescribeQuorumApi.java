package io.runflat.kafka.admin;

import io.runflat.common.Endpoint;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.RequestTimeouts;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.security.AclOperation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.message.DescribeQuorumResponseData.TopicData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Names the active controller and each voter's log end and address. There is one quorum, so the request's partition is
 * not examined.
 */
public final class DescribeQuorumApi implements ApiFamily {
    private static final String LISTENER_NAME = "CONTROLLER";
    private static final short FIRST_VERSION_WITH_NODES = 2;
    private static final long UNKNOWN_OFFSET = -1;

    private final ControllerChannel controller;

    public DescribeQuorumApi(ControllerChannel controller) {
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DESCRIBE_QUORUM,
                0,
                2,
                DescribeQuorumRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.DESCRIBE),
                (_, context) -> describeQuorum(context));
    }

    private void describeQuorum(RequestContext context) {
        controller.send(
                new DescribeQuorumRequest(),
                RequestTimeouts.DEFAULT_MS,
                context.getLoop(),
                quorum -> context.buildResponse(0, () -> createResponse(quorum, context.getVersion())));
    }

    private static DescribeQuorumResponseData createResponse(DescribeQuorumRequest.Response quorum, short version) {
        if (quorum.error() != ControllerError.NONE) {
            return new DescribeQuorumResponseData().setErrorCode(Errors.REQUEST_TIMED_OUT.code());
        }
        long endOffset = quorum.committedIndex() + 1;
        Map<Integer, Long> matchIndexes = Objects.requireNonNullElse(quorum.matchIndexes(), Map.of());
        PartitionData partition = new PartitionData()
                .setLeaderId(quorum.leaderId())
                .setLeaderEpoch((int) quorum.term())
                .setHighWatermark(endOffset)
                .setCurrentVoters(quorum.voters().keySet().stream()
                        .sorted()
                        .map(voterId -> new ReplicaState()
                                .setReplicaId(voterId)
                                .setLogEndOffset(getEndOffset(matchIndexes.getOrDefault(voterId, -1L))))
                        .toList());
        DescribeQuorumResponseData.NodeCollection nodes = new DescribeQuorumResponseData.NodeCollection();
        if (version >= FIRST_VERSION_WITH_NODES) {
            quorum.voters().forEach((voterId, endpoint) -> nodes.add(createNode(voterId, endpoint)));
        }
        return new DescribeQuorumResponseData()
                .setNodes(nodes)
                .setTopics(List.of(new TopicData()
                        .setTopicName(Topic.CLUSTER_METADATA_TOPIC_NAME)
                        .setPartitions(List.of(partition))));
    }

    private static DescribeQuorumResponseData.Node createNode(int voterId, Endpoint endpoint) {
        DescribeQuorumResponseData.Node node = new DescribeQuorumResponseData.Node().setNodeId(voterId);
        node.listeners()
                .add(new DescribeQuorumResponseData.Listener()
                        .setName(LISTENER_NAME)
                        .setHost(endpoint.host())
                        .setPort(endpoint.port()));
        return node;
    }

    private static long getEndOffset(long matchIndex) {
        return matchIndex < 0 ? UNKNOWN_OFFSET : matchIndex + 1;
    }
}
