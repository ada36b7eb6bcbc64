package io.runflat.replication.leader;

import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.replication.state.CoalescedTask;
import io.runflat.replication.state.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Sends the proposals of one shard's leaders to the controller in batches. */
public final class ProposalBatcher {
    private static final long REQUEST_TIMEOUT_MS = 2_000;
    private static final long BATCH_DELAY_NANOS = 2_000_000;

    private final ShardContext shard;
    private final ControllerChannel controller;
    private final CoalescedTask sendTask;
    private List<Proposal> proposals = new ArrayList<>();
    private List<Consumer<ControllerError>> callbacks = new ArrayList<>();

    public ProposalBatcher(ShardContext shard, ControllerChannel controller) {
        this.shard = shard;
        this.controller = controller;
        this.sendTask = new CoalescedTask(shard.getLoop(), this::sendBatch);
    }

    void submitProposal(Proposal proposal, Consumer<ControllerError> callback) {
        proposals.add(proposal);
        callbacks.add(callback);
        sendTask.requestRunWithin(BATCH_DELAY_NANOS);
    }

    private void sendBatch() {
        AlterPartitionsRequest request =
                new AlterPartitionsRequest(shard.getBrokerId(), shard.getBrokerEpoch(), proposals);
        List<Consumer<ControllerError>> batchCallbacks = callbacks;
        proposals = new ArrayList<>();
        callbacks = new ArrayList<>();
        controller.send(request, REQUEST_TIMEOUT_MS, shard.getLoop(), response -> {
            for (int i = 0; i < batchCallbacks.size(); i++) {
                batchCallbacks.get(i).accept(response.errors().get(i));
            }
        });
    }
}
