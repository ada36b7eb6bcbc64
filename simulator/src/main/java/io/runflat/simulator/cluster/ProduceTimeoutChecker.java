package io.runflat.simulator.cluster;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Checks on one connection that the broker answers each Produce request with {@code acks=all} within its timeout. Time
 * is counted in steps that pass through all loops of the broker, so a pause or a stall uses up only one step.
 */
final class ProduceTimeoutChecker {
    private static final int GRACE_MS = 1_000;
    private static final int STEP_MS = 200;

    private final List<EventLoop> loops;
    private final BooleanSupplier connectionOpen;
    private int requestCount;
    private int responseCount;

    /** The bytes of the current response that follow the last flushed message, without its size field. */
    private int remainingByteCount;

    /** A probe flushes only the first byte of a size field. */
    private int sizeByteCount;

    private int partialSize;

    ProduceTimeoutChecker(List<EventLoop> loops, BooleanSupplier connectionOpen) {
        this.loops = loops;
        this.connectionOpen = connectionOpen;
    }

    void recordRequest(byte[] frame) {
        int requestIndex = requestCount++;
        ByteBuffer buffer = ByteBuffer.wrap(frame).position(Integer.BYTES);
        if (buffer.getShort(Integer.BYTES) == ApiKeys.PRODUCE.id) {
            short version = RequestHeader.parse(buffer).apiVersion();
            ProduceRequestData request = new ProduceRequestData(new ByteBufferAccessor(buffer), version);
            if (request.acks() == -1) {
                checkProgress(requestIndex, request.timeoutMs(), 0, loops.size());
            }
        }
    }

    void recordResponses(ByteBuf message) {
        int index = remainingByteCount;
        while (index < message.readableBytes()) {
            partialSize = (partialSize << Byte.SIZE) | message.getUnsignedByte(message.readerIndex() + index++);
            if (++sizeByteCount == Integer.BYTES) {
                index += partialSize;
                sizeByteCount = 0;
                responseCount++;
            }
        }
        remainingByteCount = index - message.readableBytes();
    }

    private void checkProgress(int requestIndex, int timeoutMs, int elapsedMs, int loopIndex) {
        if (responseCount > requestIndex || !connectionOpen.getAsBoolean()) {
            return;
        }
        if (elapsedMs > timeoutMs + GRACE_MS) {
            throw new AssertionError("P5: a Produce request outlasted its timeout of " + timeoutMs + " ms");
        }
        if (loopIndex < loops.size()) {
            loops.get(loopIndex).execute(() -> checkProgress(requestIndex, timeoutMs, elapsedMs, loopIndex + 1));
        } else {
            loops.getFirst().scheduleMs(STEP_MS, () -> checkProgress(requestIndex, timeoutMs, elapsedMs + STEP_MS, 1));
        }
    }
}
