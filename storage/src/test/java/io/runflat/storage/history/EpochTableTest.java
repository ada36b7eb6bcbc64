package io.runflat.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.storage.EpochMarker;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class EpochTableTest {
    private final EpochTable table = new EpochTable(() -> 30);

    /** Epoch 4 has no records. */
    @BeforeEach
    void appendEpochMarkers() {
        table.appendEpochMarker(2, 0, EpochMarker.UNKNOWN_ID);
        table.appendEpochMarker(4, 10, EpochMarker.UNKNOWN_ID);
        table.appendEpochMarker(6, 10, EpochMarker.UNKNOWN_ID);
        table.appendEpochMarker(8, 20, EpochMarker.UNKNOWN_ID);
    }

    @Test
    void epochAtTwoOffsetsConflictsFromTheLowerOneUnlessTheHigherMarkerIsTheFirst() {
        var initialMarker = new EpochMarker(0, 0, EpochMarker.UNKNOWN_ID);
        var lowerMarker = new EpochMarker(1, 10, EpochMarker.UNKNOWN_ID);
        var higherMarker = new EpochMarker(1, 30, EpochMarker.UNKNOWN_ID);
        EpochTable localTable = new EpochTable(() -> 50);

        localTable.replaceEpochMarkers(List.of(lowerMarker));
        assertThat(localTable.findConflictingEpochMarker(List.of(initialMarker, higherMarker)))
                .isEqualTo(lowerMarker);
        assertThat(localTable.findConflictingEpochMarker(List.of(higherMarker))).isNull();

        localTable.replaceEpochMarkers(List.of(initialMarker, higherMarker));
        assertThat(localTable.findConflictingEpochMarker(List.of(lowerMarker))).isEqualTo(lowerMarker);

        localTable.replaceEpochMarkers(List.of(higherMarker));
        assertThat(localTable.findConflictingEpochMarker(List.of(initialMarker, lowerMarker)))
                .isNull();
    }

    @Test
    void findsEndsMarkersAndEpochs() {
        assertThat(table.findEpochEnd(1)).isNull();
        assertThat(table.findEpochEnd(5)).isEqualTo(new LogPosition(4, 10));
        assertThat(table.findEpochEnd(9)).isEqualTo(new LogPosition(8, 30));
        assertThat(table.findNextEpochMarker(LogPosition.NO_EPOCH)).isEqualTo(new LogPosition(2, 0));
        assertThat(table.findNextEpochMarker(4)).isEqualTo(new LogPosition(6, 10));
        assertThat(table.findNextEpochMarker(8)).isNull();
        assertThat(table.findEpochOfOffset(9)).isEqualTo(2);
        assertThat(table.findEpochOfOffset(10)).isEqualTo(6);
    }

    @Test
    void keepsEpochsThatEndAtTheStartOffsetAndTheLatestDeletedOnes() {
        for (int index = 0; index < EpochTable.RETAINED_DELETED_EPOCH_COUNT - 1; index++) {
            table.appendEpochMarker(9 + index, 25, EpochMarker.UNKNOWN_ID);
        }
        EpochTable copy = table.createCopy();
        table.removeEpochsEndingBelow(25);
        assertThat(table.findEpochEnd(2)).isEqualTo(new LogPosition(2, 10));

        table.removeEpochsEndingBelow(26);
        assertThat(table.findEpochEnd(4)).isNull();
        assertThat(table.findEpochOfOffset(11)).isEqualTo(6);
        assertThat(copy.findEpochOfOffset(0)).isEqualTo(2);
    }
}
