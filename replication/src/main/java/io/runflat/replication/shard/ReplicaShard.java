package io.runflat.replication.shard;

import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.SlicedWork;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.MetadataDelta;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.ClientInput;
import io.runflat.replication.Confirmation;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.admission.AppendAdmission;
import io.runflat.replication.admission.BatchForwarder;
import io.runflat.replication.admission.ForwardingService;
import io.runflat.replication.compaction.ShardCompactor;
import io.runflat.replication.follower.ReplicationReceivers;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.leader.ProposalBatcher;
import io.runflat.replication.leader.ReplicationSender;
import io.runflat.replication.leader.ReplicationSenders;
import io.runflat.replication.load.LoadReporter;
import io.runflat.replication.load.LoadSample;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.ForwardingMessages;
import io.runflat.replication.protocol.LookupRequest;
import io.runflat.replication.protocol.ProducerRowRequest;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.repair.LookupService;
import io.runflat.replication.repair.PeerReadCache;
import io.runflat.replication.repair.ProducerRowService;
import io.runflat.replication.repair.RangeFetchScheduler;
import io.runflat.replication.repair.RangeFetcher;
import io.runflat.replication.repair.RangeService;
import io.runflat.replication.state.ReadBarrier;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.state.StepPacer;
import io.runflat.replication.status.BackfillTracker;
import io.runflat.replication.transaction.Participant;
import io.runflat.replication.transaction.TransactionChannel;
import io.runflat.replication.transaction.TransactionRequest;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.storage.PartitionLog;
import io.runflat.transport.Transport;
import io.runflat.transport.multiplex.Multiplexer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps the replicas of one event loop in line with the cluster image. */
final class ReplicaShard implements Shard, LoadReporter.Source {
    /** How many replicas are opened, or logs deleted, in one turn of the loop. */
    private static final int SLICE_REPLICA_COUNT = 64;

    private final int index;
    private final int shardCount;
    private final ShardContext context;
    private final ShardLogs logs;
    private final RangeFetchScheduler repairs;
    private final PeerReadCache peerReads;
    private final SummaryScans summaryScans = new SummaryScans();
    private final BatchForwarder forwarder;
    private final ShardCompactor compactor;
    private final TransactionChannel transactionChannel;
    private final ProposalBatcher proposals;
    private final ReplicationReceivers receivers;
    private final ReplicationSenders senders;
    private final PositionReporter positionReporter;
    private final ReadBarrier leaseBarrier;
    private final Map<PartitionId, Replica> replicas = new LinkedHashMap<>();
    /** Opens replicas and deletes logs. Each step follows the image of the time at which it runs. */
    private final SlicedWork pendingChanges;

    private final Set<RangeService> repairServices = new LinkedHashSet<>();
    private final StepPacer substitutePacer = new StepPacer(/* growthFactor= */ 2, /* lastStep= */ 7);
    private final Set<PartitionId> pendingIds = new HashSet<>();
    private final List<Consumer<Partition>> replicaListeners = new ArrayList<>();

    ReplicaShard(
            int index,
            int shardCount,
            ShardContext context,
            ShardLogs logs,
            Transport transport,
            Multiplexer multiplexer,
            ControllerChannel controller,
            ShardCompactor compactor,
            TransactionChannel transactionChannel) {
        this.transactionChannel = transactionChannel;
        this.compactor = compactor;
        this.index = index;
        this.shardCount = shardCount;
        this.context = context;
        this.logs = logs;
        this.proposals = new ProposalBatcher(context, controller);
        this.repairs = new RangeFetchScheduler(context.getLoop(), transport);
        this.peerReads = new PeerReadCache(context.getTicker(), transport, ReplicaState::notifyListeners);
        this.forwarder = new BatchForwarder(context, transport);
        this.receivers = new ReplicationReceivers(context, transport, multiplexer, shardCount);
        this.senders = new ReplicationSenders(context, this::openStream);
        this.positionReporter = new PositionReporter(context, controller, replicas, logs, index, shardCount);
        this.leaseBarrier = new ReadBarrier(context, timeNanos -> {
            boolean isConfirmed = context.hasLeaseFromAfter(timeNanos);
            if (!isConfirmed) {
                controller.requestLease();
            }
            return isConfirmed;
        });
        EventLoop loop = context.getLoop();
        transport.registerService(
                ForwardingMessages.getServiceName(index),
                loop,
                connection -> new ForwardingService(this, connection, forwarder, this::findAdmission));
        this.pendingChanges = new SlicedWork(loop, SLICE_REPLICA_COUNT, senders::onImageApplied);
        for (ConnectionKind kind : ConnectionKind.values()) {
            transport.registerService(
                    kind.getServiceName(index), loop, connection -> senders.acceptConnection(kind, connection));
        }
        multiplexer.registerService(
                ConnectionKind.LIVE.getServiceName(index),
                loop,
                connection -> senders.acceptConnection(ConnectionKind.LIVE, connection));
        transport.registerService(
                RangeRequest.getServiceName(index),
                loop,
                connection -> new RangeService(context, connection, this::findLog, repairServices));
        transport.registerService(
                LookupRequest.getServiceName(index),
                loop,
                connection -> new LookupService(connection, this::findState));
        transport.registerService(
                ProducerRowRequest.getServiceName(index),
                loop,
                connection -> new ProducerRowService(connection, this::findLog));
    }

    /** Thread-safe. */
    void setClientInput(ClientInput input) {
        forwarder.setClientInput(input);
    }

    void startSampling(BackfillTracker tracker) {
        getLoop()
                .schedulePeriodic(
                        BackfillTracker.SAMPLE_INTERVAL_MS,
                        () -> tracker.recordSample(index, repairs.sampleRemainingBackfillBytes()));
        getLoop().schedulePeriodic(RangeFetcher.LOG_START_POLL_INTERVAL_MS, () -> {
            if (logs.hasDirectoryWithoutSpareSpace()) {
                replicas.values().forEach(Replica::pollLogStart);
            }
        });
    }

    /** Thread-safe. */
    void stopReads() {
        context.stopReads();
        getLoop().execute(() -> {
            List.copyOf(repairServices).forEach(RangeService::close);
            forwarder.closeConnections();
            List.copyOf(replicas.values()).forEach(Replica::decideWaitingBatches);
        });
    }

    /** Thread-safe. */
    void renewLease(long expiryNanos, long durationNanos) {
        context.renewLease(expiryNanos, durationNanos);
    }

    @Override
    public void awaitLease(long timeNanos, long timeoutMs, Consumer<Confirmation> callback) {
        leaseBarrier.addWaiter(timeNanos, timeoutMs, callback);
    }

    /** {@code delta} leads from the previous image to {@code image}. */
    @SuppressWarnings("ReferenceEquality") // Only the first image follows the empty one.
    void applyImage(ClusterImage image, MetadataDelta delta) {
        ClusterImage previous = context.getImage();
        context.setImage(image, delta);
        if (!context.isCurrentIncarnation()) {
            List.copyOf(replicas.keySet()).forEach(this::closeReplica);
            return;
        }
        boolean retentionEnded = logs.retainsUnassignedLogs(previous) && !logs.retainsUnassignedLogs(image);
        delta.removedTopics().forEach(this::removeTopic);
        delta.changedTopics().forEach(this::applyTopicChange);
        if (retentionEnded) {
            replicas.values().forEach(replica -> logs.deleteObsoleteCopies(replica.getState()));
        }
        if (previous == ClusterImage.EMPTY || retentionEnded) {
            logs.listPartitions().stream()
                    .filter(partitionId -> !isAssigned(image.findPartition(partitionId)))
                    .forEach(this::scheduleChange);
        }
        if (previous == ClusterImage.EMPTY) {
            pendingChanges.finishSteps();
        } else {
            pendingChanges.startSteps();
        }
        logs.releaseQuarantinedFiles(image);
        Set<Integer> changedBrokerIds = BrokerChanges.findChangedBrokers(previous, image);
        if (!changedBrokerIds.isEmpty()) {
            replicas.values().stream()
                    .filter(replica -> !Collections.disjoint(
                            changedBrokerIds, replica.getInfo().replicas()))
                    .forEach(Replica::onBrokersChanged);
        }
        senders.onImageApplied();
        positionReporter.onImageApplied();
    }

    private void applyTopicChange(MetadataDelta.TopicChange change) {
        TopicInfo topic = change.topic();
        boolean hasConfigChanged = change.hasConfigChanged();
        for (int partitionIndex : change.partitionIndexes()) {
            PartitionId partitionId = new PartitionId(topic.id(), partitionIndex);
            PartitionInfo info = topic.partitions().get(partitionIndex);
            if (info.isSearchingLogs()) {
                positionReporter.startSearching();
            }
            if (partitionId.getShardIndex(shardCount) != index) {
                continue;
            }
            if (isAssigned(info)) {
                applyAssignment(partitionId, info, hasConfigChanged);
            } else {
                removeAssignment(partitionId);
            }
        }
    }

    private void applyAssignment(PartitionId partitionId, PartitionInfo info, boolean hasConfigChanged) {
        Replica existing = replicas.get(partitionId);
        if (existing != null) {
            existing.applyChange(hasConfigChanged);
            compactor.updateReplica(existing.getState());
            logs.deleteObsoleteCopies(existing.getState());
            positionReporter.reportReplica(existing);
        } else if (isSpareSubstitute(info)) {
            scheduleSubstitute(partitionId);
        } else {
            scheduleChange(partitionId);
        }
    }

    /** Returns whether this broker's replica is a substitute that no write is waiting for. */
    private boolean isSpareSubstitute(PartitionInfo info) {
        return info.findSubstitute(context.getBrokerId()) != null
                && info.getDirectoryId(context.getBrokerId()).equals(DirectoryId.NONE)
                && !info.lacksWritableReplicas(context::findBroker);
    }

    /**
     * An outage assigns all its substitutes in one image, and their simultaneous tail joins would delay live traffic.
     */
    private void scheduleSubstitute(PartitionId partitionId) {
        if (pendingIds.add(partitionId)) {
            long nowMs = context.getTimeMs();
            getLoop().scheduleMs(substitutePacer.reserveStartMs(nowMs) - nowMs, () -> {
                pendingChanges.addStep(() -> applyChange(partitionId));
                pendingChanges.startSteps();
            });
        }
    }

    private void scheduleChange(PartitionId partitionId) {
        if (pendingIds.add(partitionId)) {
            pendingChanges.addStep(() -> applyChange(partitionId));
        }
    }

    private void applyChange(PartitionId partitionId) {
        pendingIds.remove(partitionId);
        if (!context.isCurrentIncarnation()) {
            return;
        }
        TopicInfo topic = context.getImage().topics().get(partitionId.topicId());
        PartitionInfo info = context.getImage().findPartition(partitionId);
        if (topic != null && isAssigned(info)) {
            openReplica(topic, partitionId);
        } else if (!logs.retainsUnassignedLogs(context.getImage()) && (info == null || !info.isSearchingLogs())) {
            logs.deleteLogs(partitionId);
        }
    }

    private void openReplica(TopicInfo topic, PartitionId partitionId) {
        ReplicaState state = logs.openLog(topic, partitionId);
        if (state != null) {
            Replica replica = new Replica(
                    state,
                    proposals,
                    receivers,
                    senders,
                    repairs,
                    peerReads,
                    summaryScans,
                    forwarder,
                    transactionChannel);
            replicas.put(partitionId, replica);
            compactor.updateReplica(state);
            replicaListeners.forEach(listener -> listener.accept(replica));
            positionReporter.reportReplica(replica);
        }
    }

    /** The replica gets the new metadata first, so that its rejections name the new leader. */
    private void removeAssignment(PartitionId partitionId) {
        Replica replica = replicas.get(partitionId);
        if (replica != null) {
            replica.getState().updateInfo();
        }
        removeReplica(partitionId);
    }

    private void removeTopic(TopicInfo topic) {
        for (int partitionIndex = 0; partitionIndex < topic.partitions().size(); partitionIndex++) {
            removeReplica(new PartitionId(topic.id(), partitionIndex));
        }
    }

    private void removeReplica(PartitionId partitionId) {
        closeReplica(partitionId);
        if (logs.hasLog(partitionId)) {
            scheduleChange(partitionId);
        }
    }

    private void closeReplica(PartitionId partitionId) {
        Replica replica = replicas.remove(partitionId);
        if (replica != null) {
            compactor.removeReplica(partitionId);
            summaryScans.removePartition(partitionId);
            replica.close();
        }
    }

    private boolean isAssigned(@Nullable PartitionInfo info) {
        return info != null && info.replicas().contains(context.getBrokerId());
    }

    private ReplicationSender.@Nullable Stream openStream(Subscription subscription, ReplicationSender input) {
        Replica replica = replicas.get(subscription.partitionId());
        Leader leader = replica == null ? null : replica.findLeader();
        return leader == null ? null : leader.openStream(subscription, input);
    }

    private @Nullable AppendAdmission findAdmission(PartitionId partitionId) {
        Replica replica = replicas.get(partitionId);
        return replica == null ? null : replica.getAdmission();
    }

    /** See {@link io.runflat.replication.transaction.TransactionHandler}. */
    void handleTransactionRequest(
            PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        AppendAdmission admission = findAdmission(target);
        Participant participant = admission == null ? null : admission.findParticipant();
        if (participant != null && request instanceof TransactionRequest.ApplyDecision decision) {
            participant.applyDecision(decision, callback);
        } else {
            callback.accept(TransactionResponse.RETRY);
        }
    }

    private @Nullable ReplicaState findState(PartitionId partitionId) {
        Replica replica = replicas.get(partitionId);
        return replica == null ? null : replica.getState();
    }

    private @Nullable PartitionLog findLog(PartitionId partitionId) {
        ReplicaState state = findState(partitionId);
        return state == null ? null : state.getLog();
    }

    @Override
    public void sampleReplicas(LoadSample sample) {
        sample.addShardDelay(context.getTicker().takeMeanDelayNanos());
        replicas.values().forEach(replica -> sample.addReplica(replica.getState(), replica.findTraffic()));
    }

    @Override
    public int getIndex() {
        return index;
    }

    @Override
    public long getPacingIntervalNanos() {
        return context.getPacingIntervalNanos();
    }

    @Override
    public EventLoop getLoop() {
        return context.getLoop();
    }

    @Override
    public ClusterImage getImage() {
        return context.getImage();
    }

    @Override
    public @Nullable Partition findPartition(PartitionId partitionId) {
        return replicas.get(partitionId);
    }

    @Override
    public Collection<? extends Partition> getPartitions() {
        return Collections.unmodifiableCollection(replicas.values());
    }

    @Override
    public void redirectAppend(PartitionId partitionId, AppendRequest request, AppendCallback callback) {
        forwarder.redirectBatch(partitionId, request, callback);
    }

    @Override
    public void addReplicaListener(Consumer<Partition> listener) {
        replicaListeners.add(listener);
        replicas.values().forEach(listener);
    }
}
