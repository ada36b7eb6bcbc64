package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.runflat.controller.log.LogSummary;
import io.runflat.controller.log.MetadataHistory;
import io.runflat.controller.log.MetadataLog.Position;
import io.runflat.controller.raft.MemberStatus.StorageState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A follower has applied Raft's own first entry of term 5, and its last metadata entry is of term 1. */
class MemberHistoryTest {
    private static final Position APPLIED_POSITION = new Position(5, 8);

    private final MemberStatus status =
            new MemberStatus(StorageState.INTACT, 5, APPLIED_POSITION, APPLIED_POSITION, createSummary(1, 4));

    @Test
    void refusesItsStatusToAPeerWithACommitThatItsTermLacks() {
        assertThatIOException()
                .isThrownBy(() -> MemberHistory.checkStatus(status, createSummary(2, 10)))
                .withMessageContaining("different histories");
    }

    @Test
    void answersAPeerWhoseCommitsItHasOrMayStillReceive() {
        assertThatNoException().isThrownBy(() -> MemberHistory.checkStatus(status, createSummary(1, 3)));
        assertThatNoException().isThrownBy(() -> MemberHistory.checkStatus(status, createSummary(5, 10)));
    }

    private static LogSummary createSummary(long term, long version) {
        return new LogSummary(
                7, new Position(term, version), version, MetadataHistory.EMPTY, version, term, List.of(), List.of());
    }
}
