package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.DeleteRecordsRequest.Deletion;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.replication.state.CoalescedTask;
import io.runflat.replication.state.ShardContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends the proposals and the awaited deletions of one shard's leaders to the controller in batches. */
public final class ProposalBatcher {
    private static final long REQUEST_TIMEOUT_MS = 2_000;
    private static final long BATCH_DELAY_NANOS = 2_000_000;

    /**
     * The next request waits for a full one. Otherwise they would time out in the controller's queue, and be repeated.
     */
    private static final int MAX_PROPOSALS_PER_REQUEST = 3_000;

    private final ShardContext shard;
    private final ControllerChannel controller;
    private final ProposalWindow window;
    private final CoalescedTask sendTask;
    private final CoalescedTask deletionTask;
    private final Map<PartitionId, Deletion> deletions = new LinkedHashMap<>();
    private boolean deletionRequestOpen;
    private boolean isFullRequestOpen;
    private final List<Proposal> proposals = new ArrayList<>();
    private final List<Consumer<ControllerError>> callbacks = new ArrayList<>();

    public ProposalBatcher(ShardContext shard, ControllerChannel controller) {
        this.shard = shard;
        this.controller = controller;
        this.window = new ProposalWindow(shard.getLoop());
        this.sendTask = new CoalescedTask(shard.getLoop(), this::sendBatch);
        this.deletionTask = new CoalescedTask(shard.getLoop(), this::sendDeletions);
    }

    ProposalWindow getWindow() {
        return window;
    }

    void submitProposal(Proposal proposal, Consumer<ControllerError> callback) {
        proposals.add(proposal);
        callbacks.add(callback);
        sendTask.requestRunWithin(BATCH_DELAY_NANOS);
    }

    /** The result arrives with the metadata. After a failure, the next waiting client submits it again. */
    void submitDeletion(PartitionId partitionId, LogPosition prefix) {
        deletions.put(partitionId, new Deletion(partitionId, prefix));
        deletionTask.requestRunWithin(BATCH_DELAY_NANOS);
    }

    private void sendDeletions() {
        if (deletionRequestOpen || deletions.isEmpty()) {
            return;
        }
        CodeProbes.recordHit("replication.log_start_sent_to_controller");
        deletionRequestOpen = true;
        DeleteRecordsRequest request = new DeleteRecordsRequest(List.copyOf(deletions.values()));
        deletions.clear();
        controller.send(request, REQUEST_TIMEOUT_MS, shard.getLoop(), _ -> {
            deletionRequestOpen = false;
            sendDeletions();
        });
    }

    private void sendBatch() {
        if (isFullRequestOpen || proposals.isEmpty()) {
            return;
        }
        int proposalCount = Math.min(proposals.size(), MAX_PROPOSALS_PER_REQUEST);
        boolean isFull = proposalCount == MAX_PROPOSALS_PER_REQUEST;
        isFullRequestOpen = isFull;
        AlterPartitionsRequest request = new AlterPartitionsRequest(
                shard.getBrokerId(), shard.getBrokerEpoch(), removeFirstElements(proposals, proposalCount));
        List<Consumer<ControllerError>> batchCallbacks = removeFirstElements(callbacks, proposalCount);
        controller.send(request, REQUEST_TIMEOUT_MS, shard.getLoop(), response -> {
            for (int i = 0; i < batchCallbacks.size(); i++) {
                batchCallbacks.get(i).accept(response.errors().get(i));
            }
            if (isFull) {
                isFullRequestOpen = false;
                sendBatch();
            }
        });
    }

    private static <T> List<T> removeFirstElements(List<T> elements, int count) {
        List<T> removed = List.copyOf(elements.subList(0, count));
        elements.subList(0, count).clear();
        return removed;
    }
}
