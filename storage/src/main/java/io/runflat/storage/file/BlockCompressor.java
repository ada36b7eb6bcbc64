package io.runflat.storage.file;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Compresses blocks with zstd, on I/O threads. Each method uses the remaining bytes of direct buffers and changes no
 * position. Thread-safe.
 */
public final class BlockCompressor {
    public static final int NOT_COMPRESSED = -1;

    private static final int MIN_BLOCK_BYTES = 256;
    private static final int SAMPLE_BYTES = 8 * 1024;

    public enum Level {
        /** For data that stays on the disk. */
        SMALL(1),

        /**
         * Finds repeated strings but does not entropy-code the rest. On JSON it is 40% faster, and its output 30%
         * larger.
         */
        FAST(-2);

        @SuppressWarnings("ImmutableEnumChecker") // Each thread has its own context.
        private final ThreadLocal<ZstdCompressCtx> compressors;

        Level(int zstdLevel) {
            compressors = ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(zstdLevel));
        }
    }

    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private BlockCompressor() {}

    /** Reports at start-up what would otherwise fail the first write. */
    public static void loadLibrary() throws IOException {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new IOException(
                    "Cannot load the native zstd library. Add -DZstdTempFolder=<a writable directory that allows execution> to RUNFLAT_OPTS",
                    e);
        }
    }

    /**
     * Returns the size of the result in {@code target}, or {@link #NOT_COMPRESSED} if that would save less than an
     * eighth or not fit. Data without repeated strings, which includes random text, costs only a sample.
     */
    public static int compressBlock(Level level, ByteBuffer source, ByteBuffer target) {
        int length = source.remaining();
        int sampleBytes = Math.min(length, SAMPLE_BYTES);
        ByteBuffer sample = source.slice(source.position() + (length - sampleBytes) / 2, sampleBytes);
        if (length < MIN_BLOCK_BYTES || runCompressor(Level.FAST, sample, target) == NOT_COMPRESSED) {
            return NOT_COMPRESSED;
        }
        return runCompressor(level, source, target);
    }

    private static int runCompressor(Level level, ByteBuffer source, ByteBuffer target) {
        int length = source.remaining();
        try {
            int maxBytes = Math.min(target.remaining(), length - length / 8);
            return level.compressors
                    .get()
                    .compressDirectByteBuffer(target, target.position(), maxBytes, source, source.position(), length);
        } catch (ZstdException e) {
            if (e.getErrorCode() != Zstd.errDstSizeTooSmall()) {
                throw e;
            }
            return NOT_COMPRESSED;
        }
    }

    /** Returns whether {@code source} is a valid block whose content exactly fills {@code target}. */
    public static boolean decompressBlock(ByteBuffer source, ByteBuffer target) {
        try {
            return target.remaining()
                    == DECOMPRESSORS
                            .get()
                            .decompressDirectByteBuffer(
                                    target,
                                    target.position(),
                                    target.remaining(),
                                    source,
                                    source.position(),
                                    source.remaining());
        } catch (ZstdException e) {
            return false;
        }
    }
}
