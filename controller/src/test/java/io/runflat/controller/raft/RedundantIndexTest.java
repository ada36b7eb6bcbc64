package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.log.MetadataLog.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class RedundantIndexTest {
    @Test
    void followerCountsOnceItHasAnEntryOfTheLeadersTerm() {
        RedundantIndex redundantIndex =
                new RedundantIndex(0, () -> new VoterConfiguration(List.of(0, 1, 2), List.of()), () -> {});
        redundantIndex.recordMatch(1, 3, new Position(3, 8));
        redundantIndex.recordMatch(2, 3, new Position(1, 7));
        assertThat(redundantIndex.getIndex(3)).isEqualTo(Position.NONE.index());

        redundantIndex.recordMatch(2, 3, new Position(3, 8));
        assertThat(redundantIndex.getIndex(3)).isEqualTo(8);
    }

    @Test
    void fourOfFiveVotersAreRequired() {
        RedundantIndex redundantIndex =
                new RedundantIndex(0, () -> new VoterConfiguration(List.of(0, 1, 2, 3, 4), List.of()), () -> {});
        redundantIndex.recordMatch(1, 3, new Position(3, 8));
        redundantIndex.recordMatch(2, 3, new Position(3, 8));
        redundantIndex.recordMatch(9, 3, new Position(3, 8));
        assertThat(redundantIndex.getIndex(3)).isEqualTo(Position.NONE.index());

        redundantIndex.recordMatch(4, 3, new Position(3, 7));

        assertThat(redundantIndex.getIndex(3)).isEqualTo(7);
    }

    @Test
    void jointConfigurationCountsBothSets() {
        RedundantIndex redundantIndex =
                new RedundantIndex(0, () -> new VoterConfiguration(List.of(0, 1, 2, 3), List.of(0, 1, 2)), () -> {});
        redundantIndex.recordMatch(1, 3, new Position(3, 8));
        redundantIndex.recordMatch(2, 3, new Position(3, 5));
        redundantIndex.recordMatch(3, 3, new Position(3, 8));

        assertThat(redundantIndex.getIndex(3)).isEqualTo(5);
    }

    @Test
    void listsOnlyFollowersWithTheIndexAndAnEntryOfTheTerm() {
        RedundantIndex redundantIndex =
                new RedundantIndex(0, () -> new VoterConfiguration(List.of(0, 1, 2, 3, 4), List.of()), () -> {});
        redundantIndex.recordMatch(1, 3, new Position(3, 8));
        redundantIndex.recordMatch(2, 3, new Position(3, 6));
        redundantIndex.recordMatch(3, 3, new Position(2, 7));
        redundantIndex.recordMatch(4, 2, new Position(2, 9));

        assertThat(redundantIndex.listFollowersAt(3, 7)).containsExactly(1);
    }
}
