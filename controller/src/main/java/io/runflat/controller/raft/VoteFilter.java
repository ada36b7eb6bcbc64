package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog.Position;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;

/**
 * Enforces the position bound of the {@link StartupGate} on inbound and outbound vote requests, and can suspend the
 * outbound ones. Thread-safe.
 */
final class VoteFilter {
    private volatile Position minimumPosition = new Position(Long.MAX_VALUE, Long.MAX_VALUE);
    private volatile boolean candidacySuspended;

    /** While it is suspended, this member cannot become the leader of a term above its current one. */
    void setCandidacySuspended(boolean isSuspended) {
        candidacySuspended = isSuspended;
    }

    void checkOutboundRequest(RequestVoteRequestProto request) throws IOException {
        if (candidacySuspended) {
            throw new IOException("A voter change of an earlier term has yet to reach Ratis");
        }
        checkCandidate(request);
    }

    void setMinimumPosition(Position position) {
        minimumPosition = position;
    }

    /** Ratis treats the exception like an unreachable voter. */
    void checkCandidate(RequestVoteRequestProto request) throws IOException {
        TermIndexProto lastEntry = request.getCandidateLastEntry();
        Position candidatePosition = new Position(lastEntry.getTerm(), lastEntry.getIndex());
        Position minimum = minimumPosition;
        if (!Positions.isAtLeast(candidatePosition, minimum)) {
            throw new IOException("The candidate's log ends at " + candidatePosition + ", below " + minimum);
        }
    }
}
