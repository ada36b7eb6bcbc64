package io.runflat.controller.raft;

import static io.runflat.controller.raft.Stubs.createStub;
import static io.runflat.controller.raft.TestQuorum.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.log.MetadataLog.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;

class EntryWriterTest {
    private final VoteFilter voteFilter = new VoteFilter();
    private final List<String> callsWithoutCandidacy = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> submission = new CompletableFuture<>();

    /** A delayed call could otherwise run in a later leadership of this member, after the change was cancelled. */
    @Test
    void requestsNoVoteBetweenTheTermCheckAndTheSubmissionOfAVoterChange() {
        voteFilter.setMinimumPosition(Position.NONE);
        Callable<CompletableFuture<?>> setConfiguration = () -> {
            recordCall("submission");
            submission.complete(null);
            return new CompletableFuture<>();
        };
        RaftServer server = createStub(
                RaftServer.class,
                Map.of("getId", () -> RatisIds.toPeerId(1), "setConfigurationAsync", setConfiguration));
        DivisionInfo info = createStub(DivisionInfo.class, Map.of("getCurrentTerm", () -> {
            recordCall("term check");
            return 1L;
        }));
        EntryWriter writer = new EntryWriter(
                createStub(RaftServer.Division.class, Map.of("getRaftServer", () -> server, "getInfo", () -> info)),
                voteFilter,
                new FailureReporter(Path.of("unused"), (failure, _) -> submission.completeExceptionally(failure)));

        writer.changeVoters(1, Set.of(1, 2, 3), Set.of(1, 2, 3, 4));
        submission.join();
        writer.close();

        assertThat(callsWithoutCandidacy).containsExactly("term check", "submission");
        waitUntil("the end of the suspension", this::canRequestVote);
    }

    private void recordCall(String name) {
        if (!canRequestVote()) {
            callsWithoutCandidacy.add(name);
        }
    }

    private boolean canRequestVote() {
        try {
            voteFilter.checkOutboundRequest(RequestVoteRequestProto.getDefaultInstance());
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
