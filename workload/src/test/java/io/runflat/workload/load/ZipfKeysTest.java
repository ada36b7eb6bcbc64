package io.runflat.workload.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ZipfKeysTest {
    @Test
    void drawsKeysInInverseProportionToTheirRank() {
        ZipfKeys keys = new ZipfKeys(3, 1);
        SplittableRandom random = new SplittableRandom(1);
        int[] counts = new int[3];
        for (int draw = 0; draw < 110_000; draw++) {
            counts[keys.drawKey(random)]++;
        }
        assertThat(counts[0]).isCloseTo(60_000, withinPercentage(3));
        assertThat(counts[1]).isCloseTo(30_000, withinPercentage(3));
        assertThat(counts[2]).isCloseTo(20_000, withinPercentage(3));
    }
}
