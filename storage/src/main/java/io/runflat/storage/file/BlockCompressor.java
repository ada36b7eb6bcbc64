package io.runflat.storage.file;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.collections.Hashing;

/**
 * Compresses blocks with zstd, on I/O threads. Each method uses the remaining bytes of direct buffers and changes no
 * position. Thread-safe.
 */
public final class BlockCompressor {
    public static final int NOT_COMPRESSED = -1;

    private static final int LEVEL = 1;
    private static final int MIN_BLOCK_BYTES = 256;
    private static final int SAMPLE_COUNT = 32;
    private static final int SAMPLE_BYTES = 16;

    /** The probability that two sampled bytes are equal is 0.004 for random data, 0.016 for base64 and about 0.05 for JSON. */
    private static final double MIN_COLLISION_PROBABILITY = 0.01;

    private static final ThreadLocal<ZstdCompressCtx> COMPRESSORS =
            ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));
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
     * Returns the size of the result in {@code target}, or {@link #NOT_COMPRESSED} if that would save less than an eighth or
     * not fit. Data that looks random costs only a sample.
     */
    public static int compressBlock(ByteBuffer source, ByteBuffer target) {
        int length = source.remaining();
        if (length < MIN_BLOCK_BYTES || estimateCollisionProbability(source) < MIN_COLLISION_PROBABILITY) {
            return NOT_COMPRESSED;
        }
        try {
            int maxBytes = Math.min(target.remaining(), length - length / 8);
            return COMPRESSORS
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

    /** The samples are at irregular distances, so that no record size aligns them all with headers or all with values. */
    private static double estimateCollisionProbability(ByteBuffer source) {
        int sampleCount = Math.min(SAMPLE_COUNT, source.remaining() / SAMPLE_BYTES);
        int stride = source.remaining() / sampleCount;
        int[] counts = new int[256];
        int collisionCount = 0;
        for (int sample = 0; sample < sampleCount; sample++) {
            int start = source.position()
                    + sample * stride
                    + Math.floorMod(Hashing.hash(sample), stride - SAMPLE_BYTES + 1);
            for (int index = start; index < start + SAMPLE_BYTES; index++) {
                collisionCount += counts[Byte.toUnsignedInt(source.get(index))]++;
            }
        }
        int byteCount = sampleCount * SAMPLE_BYTES;
        return 2.0 * collisionCount / (byteCount * (byteCount - 1.0));
    }
}
