package io.runflat.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
    void forgetsNoDamageAboveTheLimit() {
        LogIntegrity integrity = new LogIntegrity();
        long endOffset = 30L * LogIntegrity.MAX_CORRUPT_RANGE_COUNT;
        integrity.addCorruptRange(2 * endOffset, 2 * endOffset + 1);
        for (long offset = 0; offset < endOffset; offset += 10) {
            assertThat(integrity.addCorruptRange(offset, offset + 1)).isTrue();
            integrity.lostRanges.addRange(offset, offset + 1);
        }

        for (long offset = 0; offset < endOffset; offset += 10) {
            assertThat(integrity.corruptRanges.containsOffset(offset)).isTrue();
            assertThat(integrity.lostRanges.findRange(offset)).isEqualTo(new OffsetRange(offset, offset + 1));
        }
        assertThat(integrity.corruptRanges.findRange(endOffset))
                .isEqualTo(new OffsetRange(2 * endOffset, 2 * endOffset + 1));
        ByteBuf encoded = Unpooled.buffer();
        integrity.corruptRanges.encodeRanges(encoded);
        assertThat(encoded.readInt()).isEqualTo(LogIntegrity.MAX_CORRUPT_RANGE_COUNT);
    }
}
