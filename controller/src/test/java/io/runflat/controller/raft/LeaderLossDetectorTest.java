package io.runflat.controller.raft;

import static io.runflat.controller.raft.LeaderLossDetector.isSuccessor;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.log.MetadataLog.Position;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeaderLossDetectorTest {
    private static final long TERM = 4;
    private static final Position POSITION = new Position(TERM, 10);

    @Test
    void lowestIdWinsAmongEqualLogs() {
        assertThat(isSuccessor(2, TERM, POSITION, Map.of(3, createStatus(TERM, 10)), 3))
                .isTrue();
        assertThat(isSuccessor(3, TERM, POSITION, Map.of(2, createStatus(TERM, 10)), 3))
                .isFalse();
    }

    @Test
    void longestLogWins() {
        assertThat(isSuccessor(2, TERM, POSITION, Map.of(3, createStatus(TERM, 11)), 3))
                .isFalse();
        assertThat(isSuccessor(3, TERM, POSITION, Map.of(2, createStatus(TERM, 9)), 3))
                .isTrue();
    }

    /** Its higher term would depose a live leader once the network has recovered. */
    @Test
    void memberWithoutAMajorityStartsNoElection() {
        assertThat(isSuccessor(2, TERM, POSITION, Map.of(), 3)).isFalse();
        assertThat(isSuccessor(2, TERM, POSITION, Map.of(3, createStatus(TERM, 10)), 5))
                .isFalse();
    }

    @Test
    void memberStartsNoElectionAfterAnotherHasStarted() {
        assertThat(isSuccessor(2, TERM, POSITION, Map.of(3, createStatus(TERM + 1, 10)), 3))
                .isFalse();
    }

    private static MemberStatus createStatus(long term, long lastIndex) {
        return new MemberStatus(MemberStatus.StorageState.INTACT, term, new Position(TERM, lastIndex), Position.NONE);
    }
}
