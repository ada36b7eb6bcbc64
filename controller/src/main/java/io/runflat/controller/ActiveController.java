package io.runflat.controller;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.ordering.AdminResources;
import io.runflat.control.ordering.ResourceAccess;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterCredentialsRequest;
import io.runflat.control.protocol.AlterGroupConfigsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterQuotasRequest;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterReplicaDirectoriesRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.AlterVotersRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.CreateAclsRequest;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteAclsRequest;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.control.protocol.ReportLoadRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.ReportRemoteStoreRequest;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.controller.admin.BrokerConfigControl;
import io.runflat.controller.admin.GroupConfigControl;
import io.runflat.controller.admin.RemoteStorageControl;
import io.runflat.controller.admin.ReplacedIsrs;
import io.runflat.controller.admin.Revocations;
import io.runflat.controller.admin.SecurityControl;
import io.runflat.controller.admin.TopicConfigControl;
import io.runflat.controller.admin.TopicControl;
import io.runflat.controller.admin.TopicTombstones;
import io.runflat.controller.audit.ChangeAuditor;
import io.runflat.controller.balance.Balancer;
import io.runflat.controller.broker.BrokerControl;
import io.runflat.controller.broker.BrokerProber;
import io.runflat.controller.broker.BrokerRegistrations;
import io.runflat.controller.broker.ClusterVersionControl;
import io.runflat.controller.partition.IsrProposals;
import io.runflat.controller.partition.PartitionControl;
import io.runflat.controller.partition.PreferredElections;
import io.runflat.controller.partition.Reassignments;
import io.runflat.controller.partition.RecordDeletions;
import io.runflat.controller.partition.RecoveryElections;
import io.runflat.controller.service.ControllerResponder;
import io.runflat.controller.validation.ClusterCapacity;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes the decisions of one term. Each request or timeout is validated completely and then becomes records; a
 * rejection writes nothing. Whatever is not in the metadata (sessions, recovery answers, timers) ends with the term.
 */
final class ActiveController {
    private static final long TICK_MS = 50;
    private static final int PRODUCER_ID_BLOCK_SIZE = 1_000;

    private final ControllerConfig config;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final MetadataWriter writer;
    private final MetadataState state;
    private final PendingResponses responses;
    private final DeferredRequests deferredRequests = new DeferredRequests();
    private final AdminQueue adminQueue;
    private final ResourceVersions resourceVersions;

    private final PartitionControl partitions;
    private final BrokerControl brokers;
    private final BrokerRegistrations registrations;
    private final ClusterVersionControl clusterVersion;
    private final IsrProposals proposals;
    private final RecoveryElections recoveries;
    private final PreferredElections preferredElections;
    private final Balancer balancer;
    private final RecordDeletions recordDeletions;
    private final TopicTombstones tombstones;
    private final ReplacedIsrs replacedIsrs;
    private final TopicControl topics;
    private final TopicConfigControl topicConfigs;
    private final BrokerConfigControl brokerConfigs;
    private final GroupConfigControl groupConfigs;
    private final Revocations revocations;
    private final SecurityControl security;
    private final VoterControl voters;
    private @Nullable ScheduledTask tickTask;
    private long lastTickMs;

    ActiveController(
            ControllerConfig config,
            EventLoop loop,
            Executor plannerExecutor,
            Transport transport,
            RandomGenerator random,
            MetadataWriter writer,
            MetadataLog log,
            WitnessTracker witnesses) {
        this.config = config;
        this.loop = loop;
        this.random = random;
        this.writer = writer;
        this.state = writer.getState();
        this.adminQueue = new AdminQueue(loop, writer);
        this.resourceVersions = new ResourceVersions(writer.getCommittedVersion());
        this.partitions = new PartitionControl(writer, config.substitutes());
        this.brokers = new BrokerControl(
                config.sessionTimeoutMs(),
                config.witnessIntervalMs(),
                writer,
                partitions,
                new BrokerProber(transport, loop),
                loop);
        this.responses = new PendingResponses(writer, brokers::getLowestAppliedVersion);
        this.registrations = new BrokerRegistrations(writer, brokers, partitions);
        this.voters = new VoterControl(config, writer, log, witnesses::getDurableVersion, responses);
        this.clusterVersion =
                new ClusterVersionControl(config.nodeId(), voters::getCurrentVoters, writer, transport, loop);
        this.proposals = new IsrProposals(state, partitions);
        this.recoveries = new RecoveryElections(config.recoveryWaitMs(), state, partitions);
        this.preferredElections = new PreferredElections(
                config.autoLeaderRebalance(),
                config.leaderRebalanceIntervalMs(),
                state,
                brokers::getLiveMs,
                partitions);
        this.balancer = new Balancer(
                config.balancer(),
                new Balancer.Environment(
                        config.placementWidth(),
                        config.autoLeaderRebalance(),
                        config.substitutes().gracePeriodMs(),
                        this::createCapacity,
                        brokerId -> brokers.getSession(brokerId).getAppliedVersion(),
                        loop,
                        plannerExecutor),
                writer,
                new Reassignments(writer, partitions));
        this.recordDeletions = new RecordDeletions(writer);
        this.tombstones = new TopicTombstones(writer, brokers);
        this.replacedIsrs = new ReplacedIsrs(writer, brokers);
        this.topics = new TopicControl(config.placementWidth(), writer, partitions, tombstones, random);
        this.topicConfigs = new TopicConfigControl(writer, partitions);
        this.brokerConfigs = new BrokerConfigControl(writer, topicConfigs);
        groupConfigs = new GroupConfigControl(writer);
        this.revocations = new Revocations(writer, brokers);
        this.security = new SecurityControl(writer, revocations);
    }

    void start() {
        if (state.getFormationId() == MetadataState.NO_FORMATION_ID) {
            int version = writer.getSupportedClusterVersion();
            writer.writeRecord(
                    new MetadataRecord.Formation(random.nextLong(1, Long.MAX_VALUE), config.clusterId(), version));
            writer.writeRecord(new MetadataRecord.ClusterVersionChange(version));
        }
        lastTickMs = loop.getClock().getMonotonicMs();
        tickTask = loop.schedulePeriodic(TICK_MS, this::handleTick);
    }

    void close() {
        if (tickTask != null) {
            tickTask.cancel();
        }
        writer.close();
        brokers.close();
        clusterVersion.close();
        voters.failAll();
        responses.failAll();
        deferredRequests.failAll();
        adminQueue.failAll();
    }

    long getAppendedVersion() {
        return writer.getAppendedVersion();
    }

    void handleCommit() {
        writer.flushBatch();
        adminQueue.handleCommit();
        responses.sendReadyResponses();
    }

    List<PartitionId> findStalledPartitions() {
        return brokers.findStalledPartitions();
    }

    List<Integer> findSearchAwaitedBrokers() {
        return recoveries.findSearchAwaitedBrokers();
    }

    /** See {@link BrokerControl#handleHeartbeat}. */
    boolean handleHeartbeat(Heartbeat.BrokerStatus status, long knownVersion, int fragmentBytes) {
        boolean isSessionRenewed = brokers.handleHeartbeat(status, knownVersion, fragmentBytes);
        if (isSessionRenewed && status.bootstrapUser() != null) {
            security.addBootstrapUser(status.bootstrapUser());
        }
        tombstones.releaseAppliedNames();
        responses.sendReadyResponses();
        return isSessionRenewed;
    }

    void handleRejectedBroker(int brokerId) {
        recoveries.addRejectedBroker(brokerId);
    }

    void handleDisconnect(int brokerId) {
        brokers.probeBroker(brokerId);
    }

    /**
     * Timeouts count only the time during which this loop ran: after a pause, the brokers' messages are still unread.
     */
    private void handleTick() {
        long nowMs = loop.getClock().getMonotonicMs();
        long elapsedMs = Math.min(nowMs - lastTickMs, 2 * TICK_MS);
        lastTickMs = nowMs;
        brokers.advanceTime(elapsedMs);
        partitions.advanceTime(
                elapsedMs, brokers.getLowestAppliedVersion(), brokers::isUnresponsive, brokers::hasSpareCapacity);
        recoveries.advanceTime(elapsedMs);
        balancer.handleTick(brokers.hasUnresponsiveBroker());
        preferredElections.advanceTime(elapsedMs, brokers.hasUnresponsiveBroker());
        clusterVersion.advanceTime(elapsedMs);
        voters.advanceTime(elapsedMs);
        topicConfigs.applyBrokerDefaults();
        tombstones.advanceTime(elapsedMs);
        replacedIsrs.advanceTime(elapsedMs);
        revocations.advanceTime(elapsedMs);
        deferredRequests.advanceTime(elapsedMs);
        responses.advanceTime(elapsedMs);
    }

    void handleRequest(ControllerRequest<?> body, RequestStamp stamp, ControllerResponder responder) {
        ControllerError error = responses.isFull()
                ? ControllerError.THROTTLING_QUOTA_EXCEEDED
                : EpochChecks.checkSenderIsNotAhead(state, body);
        if (error != ControllerError.NONE) {
            responder.sendFailure(error);
            return;
        }
        switch (body) {
            case RegisterBrokerRequest request -> serveRequest(request, this::registerBroker, responder);
            case AlterPartitionsRequest request -> serveRequest(request, proposals::alterPartitions, responder);
            case ReportPositionsRequest request -> serveRequest(request, recoveries::reportPositions, responder);
            case ReportLoadRequest request -> serveRequest(request, balancer::reportLoad, responder);
            case AllocateProducerIdsRequest request -> serveRequest(request, this::allocateProducerIds, responder);
            case ReportRemoteStoreRequest request ->
                serveRequest(request, _ -> RemoteStorageControl.applyReport(writer, request), responder);
            case DescribeQuorumRequest request -> serveRequest(request, _ -> describeQuorum(), responder);
            case AlterVotersRequest request ->
                ChangeAuditor.auditChanges(writer, request.caller(), responder.getPeer(), request, () -> {
                    voters.alterVoters(request, responder);
                    return request;
                });
            case CreateTopicsRequest request ->
                deferredRequests.runOrDefer(
                        () -> brokers.hasStartingBroker()
                                || request.topics().stream()
                                        .anyMatch(topic -> tombstones.isReleaseExpected(topic.name())),
                        () -> serveGrowthRequest(request, stamp, topics::createTopics, responder),
                        responder);
            case CreatePartitionsRequest request ->
                deferredRequests.runOrDefer(
                        brokers::hasStartingBroker,
                        () -> serveGrowthRequest(request, stamp, topics::createPartitions, responder),
                        responder);
            case DeleteTopicsRequest request -> serveAwaitedRequest(request, stamp, this::deleteTopics, responder);
            case DeleteRecordsRequest request ->
                serveAdminRequest(request, stamp, recordDeletions::deleteRecords, responder);
            case AlterTopicConfigsRequest request ->
                serveGrowthRequest(request, stamp, topicConfigs::alterConfigs, responder);
            case AlterBrokerConfigsRequest request ->
                serveAdminRequest(
                        request,
                        stamp,
                        _ -> balancer.alterSettings(() -> brokerConfigs.alterConfigs(request)),
                        responder);
            case AlterGroupConfigsRequest request ->
                serveAdminRequest(request, stamp, groupConfigs::alterConfigs, responder);
            case UnregisterBrokerRequest request ->
                serveAdminRequest(request, stamp, registrations::unregisterBroker, responder);
            case CreateAclsRequest request ->
                serveAwaitedRequest(request, stamp, _ -> security.createAcls(request, createCapacity()), responder);
            case DeleteAclsRequest request -> serveAwaitedRequest(request, stamp, security::deleteAcls, responder);
            case AlterCredentialsRequest request ->
                serveAwaitedRequest(
                        request, stamp, _ -> security.alterCredentials(request, createCapacity()), responder);
            case AlterQuotasRequest request -> serveGrowthRequest(request, stamp, security::alterQuotas, responder);
            case AlterReassignmentsRequest request ->
                serveGrowthRequest(request, stamp, balancer::alterReassignments, responder);
            case AlterReplicaDirectoriesRequest request ->
                serveAdminRequest(request, stamp, balancer::alterReplicaDirectories, responder);
            case ElectLeadersRequest request -> serveAwaitedRequest(request, stamp, this::electLeaders, responder);
        }
        if (writer.isBatchLarge()) {
            writer.flushBatch();
        }
    }

    private <R, Q extends ControllerRequest<R>> void serveRequest(
            Q request, Function<Q, R> handler, ControllerResponder responder) {
        long recordCount = writer.getRecordCount();
        byte[] body = ControllerServices.getResponseCodec(request).encode(handler.apply(request));
        if (request instanceof AllocateProducerIdsRequest) {
            responses.sendAfterWitnessing(responder, body, writer.getRecordCount() > recordCount);
        } else {
            responses.sendAfterCommit(responder, body, writer.getRecordCount() > recordCount);
        }
    }

    private <R, Q extends ControllerRequest<R>> void serveAdminRequest(
            Q request, RequestStamp stamp, Function<Q, R> handler, ControllerResponder responder) {
        serveAwaitedRequest(
                request,
                stamp,
                _ -> {
                    R response = handler.apply(request);
                    return () -> response;
                },
                responder);
    }

    /**
     * A request whose sender knew neither a later change of its resources nor a later fencing may be one that its
     * client has abandoned. The sender compares it with that change, and may then send it again. The response waits for
     * the brokers, because the client's next request may go to any of them.
     *
     * @param handler applies the request. The supplier that it returns gives null until the result is known
     */
    private <R, Q extends ControllerRequest<R>> void serveAwaitedRequest(
            Q request, RequestStamp stamp, Function<Q, Supplier<@Nullable R>> handler, ControllerResponder responder) {
        adminQueue.submitRequest(
                () -> {
                    if (responses.isFullForAdminRequests()) {
                        responder.sendFailure(ControllerError.THROTTLING_QUOTA_EXCEEDED);
                        return;
                    }
                    ResourceAccess access = AdminResources.listResources(request, state);
                    if (stamp.isOvertaken() && !access.checkedIds().isEmpty()) {
                        responder.sendFailure(ControllerError.SUPERSEDED);
                        return;
                    }
                    if (stamp.knownVersion() < resourceVersions.getHighestVersion(access.checkedIds())
                            || stamp.knownVersion() < brokers.getLastFencingVersion()) {
                        responder.sendFailure(ControllerError.NOT_CONTROLLER);
                        return;
                    }
                    long recordCount = writer.getRecordCount();
                    long changeCount = writer.getChangeCount();
                    Supplier<@Nullable R> result = ChangeAuditor.auditChanges(
                            writer, stamp.caller(), responder.getPeer(), request, () -> handler.apply(request));
                    if (writer.getChangeCount() > changeCount
                            && !access.changedIds().isEmpty()) {
                        resourceVersions.recordChange(access.changedIds(), writer.getWrittenVersion());
                        writer.addAdminChange(stamp.createChange(
                                access.changedIds(), loop.getClock().getMonotonicMs()));
                    }
                    responses.sendAfterBrokersApply(
                            responder,
                            () -> {
                                R response = result.get();
                                return response == null
                                        ? null
                                        : ControllerServices.getResponseCodec(request)
                                                .encode(response);
                            },
                            writer.getRecordCount() > recordCount);
                    if (writer.isBatchLarge()) {
                        writer.flushBatch();
                    }
                },
                responder);
    }

    /** For an admin request that can add metadata or replicas. */
    private <R, Q extends ControllerRequest<R>> void serveGrowthRequest(
            Q request, RequestStamp stamp, BiFunction<Q, ClusterCapacity, R> handler, ControllerResponder responder) {
        serveAdminRequest(request, stamp, _ -> handler.apply(request, createCapacity()), responder);
    }

    private ClusterCapacity createCapacity() {
        return new ClusterCapacity(state, config.heapBytes());
    }

    /** A raised retention default is in the registration's entry, so the broker never deletes by the previous one. */
    private RegisterBrokerRequest.Response registerBroker(RegisterBrokerRequest request) {
        RegisterBrokerRequest.Response response = registrations.registerBroker(request);
        topicConfigs.applyBrokerDefaults();
        return response;
    }

    private Supplier<Outcome.@Nullable Response> deleteTopics(DeleteTopicsRequest request) {
        Supplier<Outcome.@Nullable Response> response = topics.deleteTopics(request, config.isTopicDeletionEnabled());
        brokers.requireWrittenVersionForUnfencing();
        return response;
    }

    private Supplier<ElectLeadersRequest.@Nullable Response> electLeaders(ElectLeadersRequest request) {
        ElectLeadersRequest.Response response = new ElectLeadersRequest.Response(request.targets().stream()
                .map(target -> electLeader(request, target))
                .toList());
        if (request.type() != ElectLeadersRequest.Type.PREFERRED || request.dryRun()) {
            return () -> response;
        }
        return () -> {
            List<ElectLeadersRequest.Result> results = new ArrayList<>();
            for (int index = 0; index < request.targets().size(); index++) {
                ElectLeadersRequest.Result result = preferredElections.findFinalResult(
                        request.targets().get(index), response.results().get(index));
                if (result == null) {
                    return null;
                }
                results.add(result);
            }
            return new ElectLeadersRequest.Response(results);
        };
    }

    private ElectLeadersRequest.Result electLeader(ElectLeadersRequest request, ElectLeadersRequest.Target target) {
        try {
            return switch (request.type()) {
                case PREFERRED -> preferredElections.electPreferredLeader(target, request.dryRun());
                case FORCED -> recoveries.forceElection(target, request.dryRun());
            };
        } catch (RejectionException rejection) {
            return ElectLeadersRequest.Result.createRejection(rejection.getOutcome());
        }
    }

    private AllocateProducerIdsRequest.Response allocateProducerIds(AllocateProducerIdsRequest request) {
        if (!EpochChecks.isCurrentIncarnation(state, request.brokerId(), request.brokerEpoch())) {
            return request.createErrorResponse(ControllerError.STALE_BROKER_EPOCH);
        }
        long minProducerId = AllocateProducerIdsRequest.MIN_PRODUCER_ID;
        long firstProducerId = state.getNextProducerId() < minProducerId
                ? random.nextLong(minProducerId, 2 * minProducerId)
                : state.getNextProducerId();
        writer.writeRecord(new MetadataRecord.NextProducerId(firstProducerId + PRODUCER_ID_BLOCK_SIZE));
        return new AllocateProducerIdsRequest.Response(ControllerError.NONE, firstProducerId, PRODUCER_ID_BLOCK_SIZE);
    }

    private DescribeQuorumRequest.Response describeQuorum() {
        return new DescribeQuorumRequest.Response(
                ControllerError.NONE,
                config.nodeId(),
                writer.getTerm(),
                writer.getCommittedIndex(),
                writer.getCommittedVersion(),
                voters.getCurrentVoters(),
                brokers.describeSessions(),
                config.placementWidth(),
                writer.getMatchIndexes(),
                findStalledPartitions(),
                findSearchAwaitedBrokers(),
                recoveries.describeElections(),
                balancer.getStatus());
    }
}
