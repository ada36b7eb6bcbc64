package io.runflat.kafka.record;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.runflat.common.MalformedDataException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.xerial.snappy.SnappyOutputStream;

/** Opens decompression streams whose memory does not depend on sizes that the input declares. */
public final class Decompressors {
    /** Indexed by the codec ID in a batch's attributes. */
    private static final List<Compression> CODECS = List.of(
            Compression.NONE,
            Compression.gzip().build(),
            Compression.snappy().build(),
            Compression.lz4().build(),
            Compression.zstd().build());

    private static final long SNAPPY_STREAM_MAGIC = 0x82534E4150505900L;
    private static final int SNAPPY_STREAM_HEADER_SIZE = 16;

    /** The densest Snappy element copies 64 bytes and takes 3. */
    private static final long MAX_SNAPPY_EXPANSION = 22;

    private static final int SNAPPY_MAX_MATCH_DISTANCE = 64 * 1024;
    private static final int LZ4_BLOCK_SIZE_4_MIB = 7;
    private static final int ZSTD_MIN_WINDOW_LOG = 10;

    private Decompressors() {}

    /** Loads the native libraries, which writes and reads temporary files and so must not happen on an event loop. */
    public static void loadCodecs() {
        for (Compression codec : CODECS) {
            ByteBufferOutputStream compressed = new ByteBufferOutputStream(128);
            try {
                try (OutputStream output = codec.wrapForOutput(compressed, RecordBatch.MAGIC_VALUE_V2)) {
                    output.write(new byte[64]);
                }
                ByteBuffer source = compressed.buffer().flip();
                try (InputStream input = openStream(codec.type().id, source, 64, BufferSupplier.NO_CACHING)) {
                    var _ = input.read();
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot load the " + codec.type() + " codec", e);
            }
        }
    }

    static OutputStream openCompressor(int codecId, ByteBufferOutputStream output) {
        return CODECS.get(codecId).wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2);
    }

    /**
     * Returns the levels for {@link #openLongRangeCompressor}, fastest first. The window of gzip is fixed. The codecs'
     * highest levels are omitted, because one batch can take longer than the timeout of a compaction step.
     */
    static List<Integer> getLongRangeLevels(int codecId) {
        return switch (CompressionType.forId(codecId)) {
            case NONE, GZIP -> List.of();
            case SNAPPY -> List.of(0);
            case LZ4 -> List.of(9);
            case ZSTD -> List.of(3, 9);
        };
    }

    /** Uses the codec's largest block size, or a zstd window that spans {@code contentBytes}. */
    static OutputStream openLongRangeCompressor(int codecId, int level, int contentBytes, ByteBufferOutputStream output)
            throws IOException {
        return switch (CompressionType.forId(codecId)) {
            case NONE, GZIP -> openCompressor(codecId, output);
            case SNAPPY -> new SnappyOutputStream(output, SNAPPY_MAX_MATCH_DISTANCE);
            case LZ4 -> new Lz4BlockOutputStream(output, LZ4_BLOCK_SIZE_4_MIB, level, false, false);
            case ZSTD -> {
                int windowLog =
                        Math.max(ZSTD_MIN_WINDOW_LOG, Integer.SIZE - Integer.numberOfLeadingZeros(contentBytes - 1));
                yield new BufferedOutputStream(new ZstdOutputStreamNoFinalizer(output, level).setLong(windowLog));
            }
        };
    }

    static InputStream openStream(int codecId, ByteBuffer source, long limitBytes, BufferSupplier buffers) {
        if (codecId >= CODECS.size()) {
            throw new MalformedDataException("unknown compression codec " + codecId);
        }
        if (codecId == CompressionType.SNAPPY.id && sumSnappyBlockSizes(source.duplicate()) > limitBytes) {
            throw new DecompressionLimitException(limitBytes);
        }
        return CODECS.get(codecId).wrapForInput(source, RecordBatch.MAGIC_VALUE_V2, buffers);
    }

    /**
     * The Snappy library allocates each block's declared sizes, so they are checked first. Java clients send a stream
     * of length-prefixed blocks, and librdkafka sends one raw block.
     */
    private static long sumSnappyBlockSizes(ByteBuffer source) {
        if (source.remaining() < SNAPPY_STREAM_HEADER_SIZE
                || source.getLong(source.position()) != SNAPPY_STREAM_MAGIC) {
            return readSnappyBlockSize(source, source.remaining());
        }
        long totalBytes = 0;
        source.position(source.position() + SNAPPY_STREAM_HEADER_SIZE);
        while (source.hasRemaining()) {
            int blockLength = source.getInt();
            if (blockLength <= 0 || blockLength > source.remaining()) {
                throw new MalformedDataException("invalid Snappy block length " + blockLength);
            }
            int endPosition = source.position() + blockLength;
            totalBytes += readSnappyBlockSize(source, blockLength);
            source.position(endPosition);
        }
        return totalBytes;
    }

    private static long readSnappyBlockSize(ByteBuffer source, int blockLength) {
        long declaredBytes = Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(source));
        if (declaredBytes > MAX_SNAPPY_EXPANSION * blockLength) {
            throw new MalformedDataException(
                    "a Snappy block of " + blockLength + " bytes cannot expand to " + declaredBytes);
        }
        return declaredBytes;
    }
}
