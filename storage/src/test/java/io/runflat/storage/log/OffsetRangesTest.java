package io.runflat.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.storage.OffsetRange;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class OffsetRangesTest {
    private final OffsetRanges ranges = new OffsetRanges();

    @Test
    void behavesLikeABitSet() {
        SplittableRandom random = new SplittableRandom(1);
        BitSet model = new BitSet();
        for (int step = 0; step < 5_000; step++) {
            int start = random.nextInt(60);
            int end = start + random.nextInt(12);
            boolean isAddition = random.nextBoolean();
            BitSet previous = (BitSet) model.clone();
            model.set(start, end, isAddition);

            assertThat(isAddition ? ranges.addRange(start, end) : ranges.removeRange(start, end))
                    .isEqualTo(!model.equals(previous));
            int offset = random.nextInt(70);
            int first = model.nextSetBit(offset);
            assertThat(ranges.findRange(offset))
                    .isEqualTo(
                            first < 0
                                    ? null
                                    : new OffsetRange(model.previousClearBit(first) + 1, model.nextClearBit(first)));
        }
    }

    @Test
    void keepsTheNewRangeAtTheLimit() {
        for (long offset = 0; offset < 10 * OffsetRanges.MAX_RANGE_COUNT; offset += 2) {
            ranges.addRange(offset, offset + 1);
            assertThat(ranges.containsOffset(offset)).isTrue();
        }
        assertThat(ranges.containsOffset(0)).isTrue();
        assertThat(ranges.containsOffset(4 * OffsetRanges.MAX_RANGE_COUNT)).isFalse();
    }
}
