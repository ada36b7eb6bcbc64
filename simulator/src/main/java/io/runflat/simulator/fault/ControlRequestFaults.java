package io.runflat.simulator.fault;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays, duplicates and replays ISR proposals and recovery answers. A late copy travels through any broker, so it
 * outlives its sender. Each proposal that is outdated when it is sent must be rejected.
 */
final class ControlRequestFaults {
    private static final Logger LOG = LoggerFactory.getLogger(ControlRequestFaults.class);
    private static final long COPY_TIMEOUT_MS = 2_000;
    private static final int MAX_REPLAY_COUNT = 3;

    private final SimulatedCluster cluster;
    private final FaultTimer timer;
    private final RandomGenerator random;
    private final List<AlterPartitionsRequest> pastRequests = new ArrayList<>();
    private final StaleRequests staleRequests;
    private boolean delaying;

    ControlRequestFaults(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.timer = timer;
        this.random = cluster.getScheduler().createRandom();
        this.staleRequests = new StaleRequests(cluster, random);
    }

    ControllerChannel decorateChannel(ControllerChannel channel) {
        return new ControllerChannel() {
            @Override
            public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop loop, Consumer<R> callback) {
                if (request instanceof AlterPartitionsRequest proposals) {
                    LOG.debug("Sending {}", proposals);
                    pastRequests.add(proposals);
                }
                staleRequests.sendStaleVariant(request);
                boolean replication =
                        request instanceof AlterPartitionsRequest || request instanceof ReportPositionsRequest;
                if (!replication || !delaying) {
                    channel.send(
                            request,
                            timeoutMs,
                            loop,
                            createResponseCheck(request).andThen(callback));
                    return;
                }
                // The sender sees a timeout, the only result after which a request may still be applied.
                loop.scheduleMs(
                        Randomness.drawLogUniform(random, 1, (int) timeoutMs),
                        () -> callback.accept(request.createErrorResponse(ControllerError.TIMED_OUT)));
                for (int count = random.nextInt(3); count > 0; count--) {
                    cluster.getScheduler().scheduleMs(timer.drawDurationMs(), () -> sendCopy(request));
                }
            }
        };
    }

    void delayRequests() {
        LOG.info("Delaying control requests");
        delaying = true;
        staleRequests.start();
        timer.scheduleEnd(() -> delaying = false);
        List<AlterPartitionsRequest> outdated = pastRequests.stream()
                .filter(request -> request.proposals().stream().allMatch(proposal -> isOutdated(request, proposal)))
                .toList();
        Randomness.pickElements(random, outdated, Math.min(outdated.size(), MAX_REPLAY_COUNT))
                .forEach(this::sendCopy);
    }

    private <R> void sendCopy(ControllerRequest<R> request) {
        LOG.debug("Sending a late copy of {}", request);
        cluster.sendThroughAnyBroker(request, COPY_TIMEOUT_MS, createResponseCheck(request));
    }

    private <R> Consumer<R> createResponseCheck(ControllerRequest<R> request) {
        if (!(request instanceof AlterPartitionsRequest alteration)) {
            return _ -> {};
        }
        List<Boolean> outdated = alteration.proposals().stream()
                .map(proposal -> isOutdated(alteration, proposal))
                .toList();
        return response -> {
            List<ControllerError> errors = ((AlterPartitionsRequest.Response) response).errors();
            LOG.debug("Proposals of broker {} returned {}", alteration.brokerId(), errors);
            for (int index = 0; index < errors.size(); index++) {
                if (outdated.get(index)) {
                    CodeProbes.recordHit("simulator.outdated_proposal");
                    checkPromise(
                            errors.get(index) != ControllerError.NONE,
                            "P4: outdated proposal %d of %s was accepted",
                            index,
                            alteration);
                }
            }
        };
    }

    private boolean isOutdated(AlterPartitionsRequest request, Proposal proposal) {
        PartitionInfo partition = cluster.getCommittedImage().findPartition(proposal.partitionId());
        return partition == null
                || proposal.partitionEpoch() < partition.partitionEpoch()
                || isOutdatedEpoch(request.brokerId(), request.brokerEpoch())
                || proposal.admissions().stream()
                        .anyMatch(admission -> isOutdatedEpoch(admission.brokerId(), admission.brokerEpoch()));
    }

    private boolean isOutdatedEpoch(int brokerId, long brokerEpoch) {
        BrokerInfo broker = cluster.getCommittedImage().brokers().get(brokerId);
        return broker != null && brokerEpoch < broker.epoch();
    }
}
