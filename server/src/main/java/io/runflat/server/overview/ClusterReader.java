package io.runflat.server.overview;

import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.BalancerStatus;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.lifecycle.BrokerLifecycle;
import io.runflat.metadata.ClusterImage;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.BrokerQuery;
import io.runflat.server.status.ControllerSummary;
import io.runflat.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the active controller and all brokers in parallel, and blocks for about 2 s at most. Not thread-safe. */
final class ClusterReader {
    private static final long CONTROLLER_TIMEOUT_MS = 2_000;

    /** Bounds the heap of one reading. The brokers get equal shares. */
    private static final int MAX_OFFSET_COUNT = 1_000_000;

    /** {@code activities} lacks the brokers that did not respond. */
    record Reading(
            ClusterImage image,
            boolean isControllerActive,
            List<ControllerSummary> controllers,
            Set<PartitionId> stalledIds,
            @Nullable BalancerStatus balancer,
            Map<Integer, BrokerActivity> activities) {
        /** Counts the high watermarks and the committed offsets. */
        long countOffsets() {
            return activities.values().stream()
                    .flatMap(activity -> Stream.ofNullable(activity.offsets()))
                    .flatMap(offsets -> Stream.concat(
                            offsets.highWatermarks().stream(),
                            offsets.groups().stream().map(BrokerActivity.GroupOffsets::committed)))
                    .mapToLong(topic -> topic.offsets().size())
                    .sum();
        }
    }

    private final BrokerLifecycle lifecycle;
    private final Transport transport;
    private final EventLoop networkLoop;
    private SortedMap<Integer, Endpoint> voters;

    /** A controller's status comes with a heartbeat, so it is compared with the version of the previous reading. */
    private long previousVersion;

    ClusterReader(
            BrokerLifecycle lifecycle,
            SortedMap<Integer, Endpoint> voters,
            Transport transport,
            EventLoop networkLoop) {
        this.lifecycle = lifecycle;
        this.voters = voters;
        this.transport = transport;
        this.networkLoop = networkLoop;
    }

    Reading readCluster(boolean includesOffsets) {
        CompletableFuture<DescribeQuorumRequest.Response> pendingQuorum = new CompletableFuture<>();
        lifecycle
                .getChannel()
                .send(new DescribeQuorumRequest(), CONTROLLER_TIMEOUT_MS, networkLoop, pendingQuorum::complete);
        ClusterImage image = lifecycle.getImage();
        int maxOffsetCount =
                includesOffsets ? MAX_OFFSET_COUNT / Math.max(1, image.brokers().size()) : 0;
        Map<Integer, BrokerActivity> activities = BrokerQuery.createActivityQuery(
                        new BrokerActivity.Request(maxOffsetCount))
                .queryBrokers(image.brokers().values(), networkLoop, transport);
        DescribeQuorumRequest.Response quorum = pendingQuorum.join();
        boolean isControllerActive = quorum.error() == ControllerError.NONE;
        if (isControllerActive) {
            voters = new TreeMap<>(quorum.voters());
        }
        List<ControllerSummary> controllers =
                ControllerSummary.describeControllers(voters, lifecycle::findControllerStatus, previousVersion);
        previousVersion = image.version();
        return new Reading(
                image,
                isControllerActive,
                controllers,
                Set.copyOf(Objects.requireNonNullElse(quorum.stalledPartitions(), List.of())),
                quorum.balancer(),
                activities);
    }
}
