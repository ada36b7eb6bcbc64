package io.runflat.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.runflat.common.Clock;
import io.runflat.kafka.codec.SlicedWriter;
import io.runflat.transport.netty.SocketStatistics;

/**
 * Tests whether a client's socket is open. An open socket acknowledges output, and a closed one resets the connection,
 * even if its FIN was lost. The output is a response, or the first byte of an incomplete one: the most significant byte
 * of its size, which is zero. Owned by the connection's loop, except {@link #wasOpenAfter}.
 */
final class ClientProbe {
    private final Channel channel;
    private final Clock clock;
    private final SlicedWriter writer;
    private boolean firstByteWritten;
    private long lastOutputNanos = Long.MIN_VALUE;
    private volatile long acknowledgedOutputNanos = Long.MIN_VALUE;

    ClientProbe(Channel channel, Clock clock, SlicedWriter writer) {
        this.channel = channel;
        this.clock = clock;
        this.writer = writer;
    }

    /** Thread-safe. */
    boolean wasOpenAfter(long timeNanos) {
        return acknowledgedOutputNanos >= timeNanos;
    }

    /** Writes the first byte of the next response, once. */
    void writeFirstByte() {
        if (!firstByteWritten) {
            firstByteWritten = true;
            writer.writeSegment(channel.alloc().directBuffer(1).writeByte(0), _ -> recordOutput());
            writer.flushSlice();
        }
    }

    /** Call when the socket has accepted output. */
    void recordOutput() {
        lastOutputNanos = clock.getMonotonicNanos();
    }

    void checkAcknowledgment() {
        if (SocketStatistics.isOutputAcknowledged(channel)) {
            acknowledgedOutputNanos = lastOutputNanos;
        }
    }

    /**
     * Removes the byte that is already written from the start of the next response. Returns false if that response has
     * 16 MiB or more, and so starts with another byte.
     */
    boolean trySkipFirstByte(ByteBuf responseStart) {
        boolean isValid = !firstByteWritten || responseStart.readByte() == 0;
        firstByteWritten = false;
        return isValid;
    }
}
