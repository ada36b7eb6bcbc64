package io.runflat.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlockCompressorTest {
    private static final int BLOCK_BYTES = 128 * 1024;

    private final ByteBuffer source = ByteBuffer.allocateDirect(BLOCK_BYTES);
    private final ByteBuffer compressed = ByteBuffer.allocateDirect(BLOCK_BYTES);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void restoresTextExactlyAndRejectsAWrongSizeOrContent() {
        while (source.remaining() > 100) {
            source.put(("{\"vehicle\":" + random.nextInt(1_000) + ",\"speed\":" + random.nextInt(130) + "}")
                    .getBytes(StandardCharsets.UTF_8));
        }
        source.flip().position(7);
        int length = BlockCompressor.compressBlock(BlockCompressor.Level.SMALL, source, compressed.position(3));
        assertThat(length).isBetween(1, source.remaining() / 4);

        ByteBuffer restored = ByteBuffer.allocateDirect(source.remaining() + 1);
        assertThat(BlockCompressor.decompressBlock(compressed.limit(3 + length), restored))
                .isFalse();
        assertThat(BlockCompressor.decompressBlock(compressed, restored.position(1)))
                .isTrue();
        assertThat(restored).isEqualTo(source);
        assertThat(BlockCompressor.decompressBlock(compressed.position(4), restored))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 256})
    void compressesOnlyASampleOfRandomTextOrBytes(int symbolCount) {
        while (source.hasRemaining()) {
            source.put((byte) ('0' + random.nextInt(symbolCount)));
        }

        assertThat(BlockCompressor.compressBlock(BlockCompressor.Level.SMALL, source.flip(), compressed))
                .isEqualTo(BlockCompressor.NOT_COMPRESSED);
        assertThat(compressed.position(8 * 1024)).isEqualTo(ByteBuffer.allocate(compressed.remaining()));
    }

    @Test
    void declinesASavingBelowAnEighth() {
        while (source.hasRemaining()) {
            boolean isSampled = Math.abs(source.position() - BLOCK_BYTES / 2) < 2_000;
            source.putLong(isSampled ? 0 : random.nextLong());
        }

        assertThat(BlockCompressor.compressBlock(BlockCompressor.Level.SMALL, source.flip(), compressed))
                .isEqualTo(BlockCompressor.NOT_COMPRESSED);
        assertThat(compressed).isNotEqualTo(ByteBuffer.allocate(BLOCK_BYTES));
    }
}
