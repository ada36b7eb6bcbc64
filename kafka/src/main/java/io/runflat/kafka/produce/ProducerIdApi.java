package io.runflat.kafka.produce;

import io.runflat.common.EventLoop;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayDeque;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Gives each idempotent producer a new ID. A transactional producer gets its ID from its coordinator. It keeps one
 * whole block in reserve, so that producers can start while no controller is active. The blocks belong to the first
 * shard's event loop.
 *
 * <p>A block from before a forced election or a topic's recreation is <em>outdated</em>, and is used only while no
 * controller replaces it. Such a partition cannot require a producer with its IDs to start at sequence 0.
 */
public final class ProducerIdApi implements ApiFamily {
    private static final int BLOCK_COUNT = 2;
    private static final long ALLOCATION_TIMEOUT_MS = 2000;
    private static final long RETRY_INTERVAL_MS = 50;
    private static final long WAIT_TIMEOUT_MS = 2000;

    private static final long REPLACEMENT_TIMEOUT_MS = 500;

    private record WaitingRequest(RequestContext context, long deadlineMs) {}

    private final int brokerId;
    private final Shards shards;
    private final ControllerChannel controller;
    private final EventLoop loop;
    private final ArrayDeque<AllocateProducerIdsRequest.Response> blocks = new ArrayDeque<>();
    private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
    private int usedIdCount;
    private boolean timeoutScheduled;
    private boolean allocating;

    /** Whether a request has waited in vain since the last allocation, so that later ones take outdated IDs at once. */
    private boolean isReplacementOverdue;

    private volatile boolean stopped;

    public ProducerIdApi(int brokerId, Shards shards, ControllerChannel controller) {
        this.brokerId = brokerId;
        this.shards = shards;
        this.controller = controller;
        this.loop = shards.getShards().getFirst().getLoop();
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.INIT_PRODUCER_ID,
                0,
                5,
                InitProducerIdRequestData.class,
                new AccessRule.Conditional<>(
                        (_, permissions) -> isAllowed(permissions), Errors.CLUSTER_AUTHORIZATION_FAILED),
                (_, context) -> loop.execute(() -> addRequest(context)));
    }

    public void startPrefetching() {
        loop.execute(this::allocateBlock);
    }

    public void stopPrefetching() {
        stopped = true;
    }

    private static boolean isAllowed(Permissions permissions) {
        return permissions.isAllowedOnAnyTopic(AclOperation.WRITE)
                || permissions.isAllowedOnCluster(AclOperation.IDEMPOTENT_WRITE);
    }

    private void addRequest(RequestContext context) {
        long timeoutMs = blocks.isEmpty() ? WAIT_TIMEOUT_MS : REPLACEMENT_TIMEOUT_MS;
        waitingRequests.add(new WaitingRequest(context, loop.getClock().getMonotonicMs() + timeoutMs));
        allocateBlock();
        serveWaitingRequests();
    }

    /** Serves in arrival order, so a burst of requests waits only for the commits of the blocks that it needs. */
    private void serveWaitingRequests() {
        long nowMs = loop.getClock().getMonotonicMs();
        while (!waitingRequests.isEmpty()
                && (canAssignId() || waitingRequests.element().deadlineMs() <= nowMs)) {
            isReplacementOverdue |= !canAssignId();
            assignId(waitingRequests.remove().context());
        }
        if (!waitingRequests.isEmpty() && !timeoutScheduled) {
            timeoutScheduled = true;
            loop.scheduleMs(waitingRequests.element().deadlineMs() - nowMs, () -> {
                timeoutScheduled = false;
                serveWaitingRequests();
            });
        }
    }

    private boolean canAssignId() {
        return !blocks.isEmpty() && (isReplacementOverdue || !isOutdated(blocks.element()));
    }

    private boolean isOutdated(AllocateProducerIdsRequest.Response block) {
        return block.firstProducerId() < shards.getImage().producerIdBounds().minNewId();
    }

    private void addBlock(AllocateProducerIdsRequest.Response block) {
        while (!blocks.isEmpty() && isOutdated(blocks.element())) {
            blocks.remove();
            usedIdCount = 0;
        }
        blocks.add(block);
        isReplacementOverdue = false;
    }

    private void assignId(RequestContext context) {
        AllocateProducerIdsRequest.Response block = blocks.peek();
        if (block == null) {
            sendError(context, Errors.COORDINATOR_LOAD_IN_PROGRESS);
            return;
        }
        context.sendResponse(new InitProducerIdResponseData().setProducerId(block.firstProducerId() + usedIdCount));
        if (++usedIdCount == block.count()) {
            blocks.remove();
            usedIdCount = 0;
            allocateBlock();
        }
    }

    private void allocateBlock() {
        if (allocating || stopped || (blocks.size() >= BLOCK_COUNT && !isOutdated(blocks.element()))) {
            return;
        }
        allocating = true;
        BrokerInfo broker = shards.getImage().brokers().get(brokerId);
        if (broker == null) {
            loop.scheduleMs(RETRY_INTERVAL_MS, this::finishAllocation);
            return;
        }
        controller.send(
                new AllocateProducerIdsRequest(brokerId, broker.epoch()), ALLOCATION_TIMEOUT_MS, loop, block -> {
                    if (block.error() == ControllerError.NONE) {
                        addBlock(block);
                        finishAllocation();
                        serveWaitingRequests();
                    } else {
                        loop.scheduleMs(RETRY_INTERVAL_MS, this::finishAllocation);
                    }
                });
    }

    private void finishAllocation() {
        allocating = false;
        allocateBlock();
    }

    private static void sendError(RequestContext context, Errors error) {
        context.sendResponse(
                new InitProducerIdResponseData().setErrorCode(error.code()).setProducerEpoch((short) -1));
    }
}
