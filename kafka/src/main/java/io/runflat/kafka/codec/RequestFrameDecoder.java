package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.kafka.memory.ClientMemoryBudget;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into size-prefixed frames. A frame that arrived in one read is a slice of that read. Any other
 * frame is copied into a buffer that grows with the bytes received, not with the declared size.
 *
 * <p>The decoder charges all that it holds to the budget. The caller takes over the charge for a returned frame's
 * readable bytes.
 */
public final class RequestFrameDecoder {
    /** API key, version, correlation ID and the length of the client ID. */
    public static final int MIN_FRAME_BYTES = 10;

    private static final int GROWTH_FACTOR = 4;
    private static final int MAX_UNUSED_BYTES = 2048;

    /** {@code settingName} is the setting that {@code maxBytes} comes from. */
    public record SizeRange(int minBytes, int maxBytes, String settingName) {}

    private final ByteBufAllocator allocator;
    private final ClientMemoryBudget memory;
    private final LongSupplier getMaxAheadBytes;

    private final ArrayDeque<ByteBuf> inputs = new ArrayDeque<>(2);
    private long queuedBytes;
    private int prefixByteCount;
    private int frameSize;
    private @Nullable ByteBuf partialFrame;

    public RequestFrameDecoder(ByteBufAllocator allocator, ClientMemoryBudget memory, LongSupplier getMaxAheadBytes) {
        this.allocator = allocator;
        this.memory = memory;
        this.getMaxAheadBytes = getMaxAheadBytes;
    }

    /** Takes ownership of {@code input}. */
    public void addInput(ByteBuf input) {
        memory.addBytes(input.readableBytes());
        queuedBytes += input.readableBytes();
        inputs.add(compactBuffer(input));
    }

    /** The input that {@link #pollFrame} has not consumed. */
    public long getQueuedBytes() {
        return queuedBytes;
    }

    /** The declared size of the frame that is being received, or 0. */
    public int getPartialFrameSize() {
        return partialFrame == null ? 0 : frameSize;
    }

    /** The received part of the incomplete frame. The decoder keeps its ownership. */
    public ByteBuf getPartialFrame() {
        return partialFrame == null ? Unpooled.EMPTY_BUFFER : partialFrame;
    }

    /** What the frame that is being received lacks after the queued input, or 0. */
    public int getMissingFrameBytes() {
        return partialFrame == null ? 0 : (int) Math.max(0, frameSize - partialFrame.readableBytes() - queuedBytes);
    }

    /**
     * Returns the next frame without its prefix, or null if more input is needed.
     *
     * @throws MalformedDataException if the declared size is out of range
     */
    @Nullable
    public ByteBuf pollFrame(SizeRange range) {
        ByteBuf frame = null;
        while (frame == null && !inputs.isEmpty()) {
            ByteBuf input = inputs.element();
            int readableBytes = input.readableBytes();
            if (readPrefix(input, range) && input.isReadable()) {
                frame = readBody(input);
            }
            queuedBytes -= readableBytes - input.readableBytes();
            if (!input.isReadable()) {
                inputs.remove().release();
            }
        }
        if (frame != null) {
            prefixByteCount = 0;
            frameSize = 0;
        }
        return frame;
    }

    /** Called while the input has to wait; see {@link #compactBuffer}. */
    public void compactInputs() {
        for (int count = inputs.size(); count > 0; count--) {
            inputs.add(compactBuffer(inputs.remove()));
        }
    }

    /**
     * Replaces {@code buffer} with a copy if it pins a read buffer that is far larger than its readable bytes, which
     * alone are charged.
     */
    public static ByteBuf compactBuffer(ByteBuf buffer) {
        if (!pinsLargerBuffer(buffer)) {
            return buffer;
        }
        int length = buffer.readableBytes();
        ByteBuf copy = buffer.alloc().directBuffer(length, length).writeBytes(buffer);
        buffer.release();
        return copy;
    }

    public static boolean pinsLargerBuffer(ByteBuf buffer) {
        return Objects.requireNonNullElse(buffer.unwrap(), buffer).capacity()
                > 2L * buffer.readableBytes() + MAX_UNUSED_BYTES;
    }

    public void releaseBuffers() {
        queuedBytes = 0;
        for (ByteBuf input = inputs.poll(); input != null; input = inputs.poll()) {
            memory.releaseBytes(input.readableBytes());
            input.release();
        }
        if (partialFrame != null) {
            memory.releaseBytes(partialFrame.capacity());
            partialFrame.release();
            partialFrame = null;
        }
    }

    private boolean readPrefix(ByteBuf input, SizeRange range) {
        int readCount = Math.min(Integer.BYTES - prefixByteCount, input.readableBytes());
        for (int i = 0; i < readCount; i++) {
            frameSize = frameSize << 8 | input.readUnsignedByte();
        }
        prefixByteCount += readCount;
        memory.releaseBytes(readCount);
        if (prefixByteCount < Integer.BYTES) {
            return false;
        }
        if (frameSize < range.minBytes() || frameSize > range.maxBytes()) {
            throw new MalformedDataException("request size " + frameSize + " is outside " + range.minBytes() + " to "
                    + range.settingName() + "=" + range.maxBytes());
        }
        return true;
    }

    private @Nullable ByteBuf readBody(ByteBuf input) {
        if (partialFrame == null && input.readableBytes() >= frameSize) {
            return input.readRetainedSlice(frameSize);
        }
        int receivedBytes = partialFrame == null ? 0 : partialFrame.readableBytes();
        int length = Math.min(frameSize - receivedBytes, input.readableBytes());
        ByteBuf frame = ensureCapacity(receivedBytes + length).writeBytes(input, length);
        memory.releaseBytes(length);
        if (frame.readableBytes() < frameSize) {
            return null;
        }
        partialFrame = null;
        return frame;
    }

    private ByteBuf ensureCapacity(int requiredBytes) {
        ByteBuf current = partialFrame;
        if (current != null && current.capacity() >= requiredBytes) {
            return current;
        }
        long aheadBytes = Math.min((GROWTH_FACTOR - 1L) * requiredBytes, getMaxAheadBytes.getAsLong());
        int capacity = (int) Math.min(frameSize, requiredBytes + aheadBytes);
        ByteBuf larger = allocator.directBuffer(capacity, capacity);
        memory.addBytes(capacity);
        if (current != null) {
            larger.writeBytes(current);
            memory.releaseBytes(current.capacity());
            current.release();
        }
        partialFrame = larger;
        return larger;
    }
}
