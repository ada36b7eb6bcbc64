package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Passes buffers to a channel in order, at most one slice ahead of the socket. The kernel copies all that it accepts
 * within the system call, which takes milliseconds for a large response. Owned by the connection's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the later ones and closes the channel.
public final class SlicedWriter {
    private static final int SLICE_BYTES = 512 * 1024;

    private record Segment(ByteBuf buffer, @Nullable ChannelFutureListener onSent) {}

    private final Channel channel;
    private final Executor flow;
    private final ArrayDeque<Segment> segments = new ArrayDeque<>(1);
    private int sliceBytes;
    private boolean waitingForSlice;

    /** {@code flow} runs each further slice on the connection's loop. */
    public SlicedWriter(Channel channel, Executor flow) {
        this.channel = channel;
        this.flow = flow;
    }

    /**
     * Takes ownership of {@code buffer}. {@code onSent} runs when the socket has accepted it or the channel has closed.
     */
    public void writeSegment(ByteBuf buffer, @Nullable ChannelFutureListener onSent) {
        if (!waitingForSlice && buffer.readableBytes() <= SLICE_BYTES - sliceBytes) {
            sliceBytes += buffer.readableBytes();
            writeBuffer(buffer, onSent);
        } else if (waitingForSlice) {
            segments.add(new Segment(buffer, onSent));
        } else {
            waitingForSlice = true;
            ByteBuf start = buffer.readRetainedSlice(SLICE_BYTES - sliceBytes);
            segments.addFirst(new Segment(buffer, onSent));
            writeBuffer(start, _ -> flow.execute(this::writeNextSlice));
        }
    }

    public void flushSlice() {
        sliceBytes = 0;
        channel.flush();
    }

    /** Writes all that remains, before the channel closes. */
    public void flushAll() {
        for (Segment segment = segments.poll(); segment != null; segment = segments.poll()) {
            writeBuffer(segment.buffer(), segment.onSent());
        }
        flushSlice();
    }

    private void writeNextSlice() {
        waitingForSlice = false;
        if (!channel.isOpen()) {
            flushAll();
            return;
        }
        while (!waitingForSlice && !segments.isEmpty()) {
            Segment segment = segments.remove();
            writeSegment(segment.buffer(), segment.onSent());
        }
        flushSlice();
    }

    private void writeBuffer(ByteBuf buffer, @Nullable ChannelFutureListener onSent) {
        if (onSent == null) {
            channel.write(buffer, channel.voidPromise());
        } else {
            channel.write(buffer).addListener(onSent);
        }
    }
}
