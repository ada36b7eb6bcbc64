package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuorumSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("runflat.quorum.seeds", 3_000);

    @Test
    void noElectableLogLacksAnEffectiveEntry() {
        long changeCount = 0;
        long openedGateCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            QuorumSimulation simulation = new QuorumSimulation(seed);
            try {
                simulation.runSteps();
            } catch (AssertionError error) {
                throw new AssertionError("Seed " + seed + " failed", error);
            }
            changeCount += simulation.getCompletedChangeCount();
            openedGateCount += simulation.getOpenedGateCount();
        }
        assertThat(changeCount).isGreaterThan(SEED_COUNT / 2);
        assertThat(openedGateCount).isGreaterThan(SEED_COUNT);
    }
}
