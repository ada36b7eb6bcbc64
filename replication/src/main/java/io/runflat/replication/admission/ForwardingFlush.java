package io.runflat.replication.admission;

import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.ClientInput;
import io.runflat.replication.protocol.ForwardingMessages.Flush;
import io.runflat.replication.state.ShardContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A former leader's part of a {@link HandoverBarrier}. It completes once each batch of the partition that had reached
 * this broker at its start is committed, or is rejected and its order announced. Owned by the shard's event loop.
 */
final class ForwardingFlush {
    private final ShardContext shard;
    private final BatchForwarder forwarder;
    private final Flush request;
    private final Supplier<@Nullable AppendAdmission> findAdmission;
    private final Runnable onComplete;
    private final long deadlineMs;
    private @Nullable List<IncomingBatch> batches;
    private @Nullable List<CompletableFuture<Void>> announcements;

    ForwardingFlush(
            BatchForwarder forwarder,
            Flush request,
            Supplier<@Nullable AppendAdmission> findAdmission,
            Runnable onComplete) {
        this.shard = forwarder.getShard();
        this.forwarder = forwarder;
        this.request = request;
        this.findAdmission = findAdmission;
        this.onComplete = onComplete;
        this.deadlineMs = shard.getTimeMs() + ClientInput.TIMEOUT_MS;
    }

    void start() {
        Set<ClientActivity> producers = new HashSet<>();
        AppendAdmission admission = findAdmission.get();
        if (admission != null) {
            producers.addAll(admission.getBarrier().listProducers());
        }
        forwarder
                .listBatches(request.partitionId())
                .forEach(batch ->
                        producers.add(Objects.requireNonNull(batch.origin).client()));
        forwarder
                .getClientInput()
                .runAfterInput(
                        producers,
                        () -> shard.getLoop().execute(() -> {
                            if (advance()) {
                                shard.getTicker().createTask(this::advance).activate();
                            }
                        }));
    }

    /** Returns whether the flush continues. */
    private boolean advance() {
        if (!isComplete() && shard.getTimeMs() < deadlineMs) {
            return true;
        }
        onComplete.run();
        return false;
    }

    private boolean isComplete() {
        if (batches == null) {
            // The uncommitted batches of this broker's leader epoch are forwarded when that ends.
            PartitionInfo info = shard.getImage().findPartition(request.partitionId());
            if (info != null && info.leader() == shard.getBrokerId() && info.leaderEpoch() < request.leaderEpoch()) {
                return false;
            }
            batches = new ArrayList<>(forwarder.listBatches(request.partitionId()));
            AppendAdmission admission = findAdmission.get();
            // The held batches of a later leader wait for the requester.
            if (admission != null && admission.getBarrier().getElectionEpoch() < request.leaderEpoch()) {
                batches.addAll(admission.listHeldBatches());
            }
        }
        batches.removeIf(batch -> batch.isComplete || !batch.isForwardable());
        if (!batches.isEmpty()) {
            return false;
        }
        if (announcements == null) {
            announcements = forwarder.getAnnouncer().listOpenDeliveries(request.partitionId());
        }
        return announcements.stream().allMatch(CompletableFuture::isDone);
    }
}
