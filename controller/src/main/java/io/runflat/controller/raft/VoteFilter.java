package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog.Position;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;

/** Enforces the position bound of the {@link StartupGate} on inbound and outbound vote requests. Thread-safe. */
final class VoteFilter {
    private volatile Position minimumPosition = new Position(Long.MAX_VALUE, Long.MAX_VALUE);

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
