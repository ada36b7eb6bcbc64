package io.runflat.controller.raft;

import static io.runflat.controller.raft.Stubs.createStub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.Endpoint;
import io.runflat.controller.raft.PeerProtocol.Method;
import io.runflat.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the handler against a stub of Ratis, so that a test decides what happens during an append. */
class PeerRequestHandlerTest {
    private static final byte[] APPEND_IN_TERM_1 = AppendEntriesRequestProto.newBuilder()
            .setLeaderTerm(1)
            .addEntries(LogEntryProto.newBuilder().setTerm(1))
            .build()
            .toByteArray();

    private final List<Boolean> recoverableFailures = new ArrayList<>();
    private MemberDirectory directory;
    private PeerRequestHandler handler;
    private volatile long term = 1;
    private long nextIndex = 1;
    private Callable<?> duringAppend = () -> null;

    @BeforeEach
    void createHandler(@TempDir Path path) throws IOException {
        directory = new MemberDirectory(
                new QuorumConfig("test", 1, Map.of(1, new Endpoint("127.0.0.1", 0)), path), new LocalFileSystem());
        directory.recoverStorage();
        Callable<CompletableFuture<AppendEntriesReplyProto>> append = this::appendEntries;
        RaftServer server =
                createStub(RaftServer.class, Map.of("appendEntriesAsync", append, "startLeaderElection", () -> {
                    term = 2;
                    return StartLeaderElectionReplyProto.getDefaultInstance();
                }));
        DivisionInfo info =
                createStub(DivisionInfo.class, Map.of("getCurrentTerm", () -> term, "getLastAppliedIndex", () -> 0L));
        RaftLog log = createStub(
                RaftLog.class,
                Map.of("getFlushIndex", () -> 0L, "getNextIndex", () -> nextIndex, "getLastCommittedIndex", () -> 0L));
        RaftServer.Division division = createStub(
                RaftServer.Division.class,
                Map.of("getRaftServer", () -> server, "getInfo", () -> info, "getRaftLog", () -> log));
        FailureReporter failures =
                new FailureReporter(path, (_, isRecoverable) -> recoverableFailures.add(isRecoverable));
        handler = new PeerRequestHandler(division, directory, new VoteFilter(), failures);
    }

    @AfterEach
    void closeDirectory() throws IOException {
        directory.close();
    }

    @Test
    void acknowledgesAppendOnlyIfNoVoteRaisedTheTermMeanwhile() throws IOException {
        assertThat(AppendEntriesReplyProto.parseFrom(sendAppend()).getResult())
                .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);

        duringAppend = () -> term = 2;

        assertThatThrownBy(this::sendAppend).hasMessageContaining("The term changed from 1 to 2");
        assertThat(recoverableFailures).isEmpty();
    }

    @Test
    void startsNoElectionBetweenTheTermCheckAndTheChangeOfTheLog() throws Exception {
        FutureTask<byte[]> election = new FutureTask<>(() -> handler.handleRequest(Method.START_ELECTION, new byte[0]));
        List<Long> termsDuringAppend = new ArrayList<>();
        duringAppend = () -> {
            Thread thread = Thread.ofPlatform().start(election);
            TestQuorum.waitUntil("the election", () -> election.isDone() || thread.getState() == Thread.State.BLOCKED);
            termsDuringAppend.add(term);
            throw new ServerNotReadyException("end of the test");
        };

        assertThatThrownBy(this::sendAppend).isInstanceOf(ServerNotReadyException.class);

        election.get();
        assertThat(termsDuringAppend).containsExactly(1L);
        assertThat(recoverableFailures).isEmpty();
    }

    @Test
    void restartsMemberAfterFailedWriteOfTermFile() {
        duringAppend = () -> {
            throw new IOException("raft-meta.tmp: Too many open files");
        };

        assertThatThrownBy(this::sendAppend).hasMessageContaining("raft-meta.tmp");
        assertThat(recoverableFailures).containsExactly(true);
    }

    @Test
    void rejectsSnapshotWhileEntriesAreQueuedForTheDisk() {
        nextIndex = 5;

        assertThatThrownBy(() -> handler.handleRequest(Method.INSTALL_SNAPSHOT, new byte[0]))
                .hasMessageContaining("after index 0 are still being written");
    }

    private byte[] sendAppend() throws IOException {
        return handler.handleRequest(Method.APPEND_ENTRIES, APPEND_IN_TERM_1);
    }

    private CompletableFuture<AppendEntriesReplyProto> appendEntries() throws Exception {
        duringAppend.call();
        return CompletableFuture.completedFuture(AppendEntriesReplyProto.newBuilder()
                .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                .build());
    }
}
