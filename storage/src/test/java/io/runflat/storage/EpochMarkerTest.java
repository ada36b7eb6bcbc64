package io.runflat.storage;

import static io.runflat.storage.EpochMarker.UNKNOWN_ID;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EpochMarkerTest {
    @Test
    void markerWithoutAnIdMatchesOnlyAnIdThatAnEarlierReleaseMayHaveDropped() {
        long earlierId = 7;
        long currentId = EpochMarker.createId(7);

        assertThat(new EpochMarker(1, 0, UNKNOWN_ID).matchesId(earlierId)).isTrue();
        assertThat(new EpochMarker(1, 0, earlierId).matchesId(UNKNOWN_ID)).isTrue();
        assertThat(new EpochMarker(1, 0, UNKNOWN_ID).matchesId(currentId)).isFalse();
        assertThat(new EpochMarker(1, 0, currentId).matchesId(UNKNOWN_ID)).isFalse();
    }
}
