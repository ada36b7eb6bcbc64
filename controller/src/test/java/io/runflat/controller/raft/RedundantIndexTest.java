package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.log.MetadataLog.Position;
import org.junit.jupiter.api.Test;

class RedundantIndexTest {
    @Test
    void followerCountsOnceItHasAnEntryOfTheLeadersTerm() {
        RedundantIndex redundantIndex = new RedundantIndex(3, () -> {});
        redundantIndex.recordMatch(1, 3, new Position(3, 8));
        redundantIndex.recordMatch(2, 3, new Position(1, 7));
        assertThat(redundantIndex.getIndex(3)).isEqualTo(Position.NONE.index());

        redundantIndex.recordMatch(2, 3, new Position(3, 8));
        assertThat(redundantIndex.getIndex(3)).isEqualTo(8);
    }
}
