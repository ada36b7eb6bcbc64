package io.runflat.kafka.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/**
 * Iterates over the records of a batch and checks their structure, skipping keys, values and headers. Uncompressed
 * records are read in place, and compressed ones through a fixed window. Reusable, and confined to one thread.
 *
 * <p>Methods throw {@link MalformedDataException} or {@link DecompressionLimitException}.
 */
public final class RecordReader implements AutoCloseable {
    public static final int CODEC_MASK = 0x07;

    /** The most that one batch may decompress to. */
    public static final int MAX_DECOMPRESSED_BYTES = 64 << 20;

    private static final ThreadLocal<RecordReader> READERS = ThreadLocal.withInitial(RecordReader::new);

    private final BufferSupplier codecBuffers = BufferSupplier.create();
    private final ByteBuf streamWindow = Unpooled.wrappedBuffer(new byte[16 * 1024]);
    private ByteBuf window = Unpooled.EMPTY_BUFFER;
    private int index;
    private int endIndex;
    private @Nullable InputStream stream;
    private @Nullable MessageDigest fieldDigest;
    private long limitBytes;
    private long decompressedBytes;
    private long baseTimestamp;
    private long timestamp;
    private int offsetDelta;
    private boolean hasKey;

    private RecordReader() {}

    /** Returns this thread's reader, positioned before the first record of a whole batch. */
    public static RecordReader openBatch(ByteBuf buffer, int batchIndex, long limitBytes) {
        RecordReader reader = READERS.get();
        reader.resetState(buffer, batchIndex, limitBytes);
        return reader;
    }

    /** Adds the lengths and bytes of this batch's keys, values and headers to {@code digest} as they are read. */
    void setFieldDigest(MessageDigest digest) {
        fieldDigest = digest;
    }

    /** The creation time of the last record read. */
    public long getTimestamp() {
        return timestamp;
    }

    boolean hasKey() {
        return hasKey;
    }

    public int getOffsetDelta() {
        return offsetDelta;
    }

    /** Zero for an uncompressed batch. */
    public long getDecompressedBytes() {
        return decompressedBytes;
    }

    public boolean hasRemainingBytes() {
        return index < endIndex || fillWindow();
    }

    public void readRecord() {
        int length = readVarint();
        long startPosition = getPosition();
        readByte(); // Attributes, unused.
        timestamp = baseTimestamp + readVarlong(10);
        offsetDelta = readVarint();
        hasKey = skipField("key", -1) >= 0;
        skipField("value", -1);
        int headerCount = readVarint();
        if (headerCount < 0) {
            throw new MalformedDataException("negative header count " + headerCount);
        }
        for (int i = 0; i < headerCount; i++) {
            skipField("header key", 0);
            skipField("header value", -1);
        }
        long actualLength = getPosition() - startPosition;
        if (actualLength != length) {
            throw new MalformedDataException(
                    "record declares length " + length + " but has " + actualLength + " bytes");
        }
    }

    @Override
    public void close() {
        InputStream openStream = stream;
        stream = null;
        window = Unpooled.EMPTY_BUFFER;
        if (openStream != null) {
            try {
                openStream.close();
            } catch (IOException e) {
                throw convertCodecFailure(e);
            }
        }
    }

    private void resetState(ByteBuf buffer, int batchIndex, long limitBytes) {
        this.limitBytes = limitBytes;
        fieldDigest = null;
        decompressedBytes = 0;
        baseTimestamp = RecordBatches.getBaseTimestamp(buffer, batchIndex);
        index = batchIndex + RecordBatches.HEADER_SIZE;
        endIndex = batchIndex + RecordBatches.getSize(buffer, batchIndex);
        int codecId = RecordBatches.getAttributes(buffer, batchIndex) & CODEC_MASK;
        if (codecId == 0) {
            window = buffer;
            return;
        }
        if (limitBytes <= 0) {
            throw new DecompressionLimitException(limitBytes);
        }
        try {
            stream = Decompressors.openStream(
                    codecId, buffer.nioBuffer(index, endIndex - index).slice(), limitBytes, codecBuffers);
        } catch (DecompressionLimitException e) {
            throw e;
        } catch (RuntimeException e) {
            throw convertCodecFailure(e);
        }
        window = streamWindow;
        index = 0;
        endIndex = 0;
    }

    /** Only differences between positions have a meaning. */
    private long getPosition() {
        return decompressedBytes - (endIndex - index);
    }

    /** Returns a negative value for a null field. */
    private int skipField(String fieldName, int minLength) {
        int length = readVarint();
        if (length < minLength) {
            throw new MalformedDataException("invalid " + fieldName + " length " + length);
        }
        if (fieldDigest != null) {
            fieldDigest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, length));
        }
        while (length > endIndex - index) {
            length -= endIndex - index;
            skipBytes(endIndex - index);
            requireMoreBytes();
        }
        skipBytes(Math.max(length, 0));
        return length;
    }

    private void skipBytes(int byteCount) {
        if (fieldDigest != null) {
            fieldDigest.update(window.nioBuffer(index, byteCount));
        }
        index += byteCount;
    }

    private int readVarint() {
        long value = readVarlong(5);
        if (value != (int) value) {
            throw new MalformedDataException("varint " + value + " exceeds 32 bits");
        }
        return (int) value;
    }

    private long readVarlong(int maxByteCount) {
        long zigzag = 0;
        for (int i = 0; i < maxByteCount; i++) {
            byte current = readByte();
            zigzag |= (current & 0x7FL) << (7 * i);
            if (current >= 0) {
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
        }
        throw new MalformedDataException("varint is longer than " + maxByteCount + " bytes");
    }

    private byte readByte() {
        if (index == endIndex) {
            requireMoreBytes();
        }
        return window.getByte(index++);
    }

    private void requireMoreBytes() {
        if (!fillWindow()) {
            throw new MalformedDataException("the batch ends before its last record does");
        }
    }

    private boolean fillWindow() {
        if (stream == null) {
            return false;
        }
        int readCount;
        try {
            readCount = stream.readNBytes(streamWindow.array(), 0, streamWindow.capacity());
        } catch (IOException | RuntimeException | SnappyError e) {
            throw convertCodecFailure(e);
        }
        index = 0;
        endIndex = readCount;
        decompressedBytes += readCount;
        if (decompressedBytes > limitBytes) {
            throw new DecompressionLimitException(limitBytes);
        }
        return readCount > 0;
    }

    private static MalformedDataException convertCodecFailure(Throwable cause) {
        return new MalformedDataException("cannot decompress the records: " + cause.getMessage(), cause);
    }
}
