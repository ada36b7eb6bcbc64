package io.runflat.controller;

import static io.runflat.metadata.Substitute.Role.PERMANENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The partition is on brokers 1 to 3, in three racks. The rack of broker 3 fails. */
class RackFailureTest extends SubstituteFixture {
    @Test
    void withoutASpareRackEveryCommitStaysOnTheTwoOtherRacks() {
        startCluster(9, brokerId -> "rack-" + brokerId % 3);
        List.of(3, 6, 9).forEach(cluster::crashBroker);
        runForMs(GRACE_PERIOD_MS + 500);

        assertThat(getSubstitutes()).isEmpty();
        assertThat(getPartition().isr()).containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void aSpareRackReplacesTheFailedOne() {
        startCluster(12, brokerId -> "rack-" + brokerId % 4);
        List.of(7, 11, 3).forEach(cluster::crashBroker);
        runForMs(GRACE_PERIOD_MS + 500);

        assertThat(getSubstitutes()).singleElement().satisfies(substitute -> {
            assertThat(substitute.brokerId()).isIn(4, 8, 12);
            assertThat(substitute.role()).isEqualTo(PERMANENT);
        });
    }
}
