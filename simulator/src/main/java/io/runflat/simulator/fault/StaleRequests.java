package io.runflat.simulator.fault;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.ReportPositionsRequest.Reply;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Sends variants of the brokers' requests in which exactly one epoch or the topic ID is stale. A request that was
 * merely delayed is stale in several, so any one of the controller's checks would hide the absence of the others.
 */
final class StaleRequests {
    private static final long TIMEOUT_MS = 2_000;

    private enum StaleField {
        BROKER_EPOCH,
        LEADER_EPOCH,
        TOPIC_ID
    }

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private boolean started;

    StaleRequests(SimulatedCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    void start() {
        started = true;
    }

    /** Called before {@code request} is sent, so that the variant can arrive while its other fields are current. */
    void sendStaleVariant(ControllerRequest<?> request) {
        if (started && request instanceof AlterPartitionsRequest proposals) {
            sendStaleProposal(proposals, StaleField.values()[random.nextInt(StaleField.values().length)]);
        } else if (started && request instanceof ReportPositionsRequest report) {
            sendStaleReplies(report);
        }
    }

    private void sendStaleProposal(AlterPartitionsRequest request, StaleField field) {
        Proposal current = request.proposals().getFirst();
        Proposal proposal = new Proposal(
                field == StaleField.TOPIC_ID
                        ? new PartitionId(
                                TopicId.generate(random), current.partitionId().index())
                        : current.partitionId(),
                current.leaderEpoch() - (field == StaleField.LEADER_EPOCH ? 1 : 0),
                current.partitionEpoch(),
                current.action(),
                current.isr(),
                current.admissions());
        long brokerEpoch = request.brokerEpoch() - (field == StaleField.BROKER_EPOCH ? 1 : 0);
        AlterPartitionsRequest stale = new AlterPartitionsRequest(request.brokerId(), brokerEpoch, List.of(proposal));
        CodeProbes.recordHit("simulator.proposal_with_one_stale_field");
        cluster.sendThroughAnyBroker(
                stale,
                TIMEOUT_MS,
                response -> checkPromise(
                        response.errors().getFirst() != ControllerError.NONE,
                        "P4: a proposal with a stale %s was accepted: %s",
                        field,
                        stale));
    }

    /** The responses are from a time when the logs were empty. An election that used them would lose committed data. */
    private void sendStaleReplies(ReportPositionsRequest request) {
        List<Reply> replies = request.replies().stream()
                .map(reply -> new Reply(
                        reply.partitionId(),
                        reply.leaderEpoch() - 1,
                        reply.directoryId(),
                        LogPosition.EMPTY,
                        reply.logStartOffset()))
                .toList();
        cluster.sendThroughAnyBroker(
                new ReportPositionsRequest(request.brokerId(), request.brokerEpoch(), replies), TIMEOUT_MS, _ -> {});
    }
}
