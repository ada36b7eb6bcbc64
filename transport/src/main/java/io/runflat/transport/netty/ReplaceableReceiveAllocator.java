package io.runflat.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Lets a channel change its receive allocator once its protocol is known. Netty creates a channel's handle at the first
 * read and ignores later changes, so this handle looks up the configured allocator before each series of reads.
 */
final class ReplaceableReceiveAllocator implements RecvByteBufAllocator, RecvByteBufAllocator.ExtendedHandle {
    private RecvByteBufAllocator configuredAllocator = this;
    private ExtendedHandle delegate;

    private ReplaceableReceiveAllocator(RecvByteBufAllocator initialAllocator) {
        delegate = (ExtendedHandle) initialAllocator.newHandle();
    }

    /** Has an effect only before the channel's first read. */
    static void installOn(ChannelConfig config) {
        RecvByteBufAllocator current = config.getRecvByteBufAllocator();
        if (!(current instanceof ReplaceableReceiveAllocator)) {
            config.setRecvByteBufAllocator(new ReplaceableReceiveAllocator(current));
        }
    }

    @Override
    public ExtendedHandle newHandle() {
        return this;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void reset(ChannelConfig config) {
        if (config.getRecvByteBufAllocator() != configuredAllocator) {
            configuredAllocator = config.getRecvByteBufAllocator();
            delegate = (ExtendedHandle) configuredAllocator.newHandle();
        }
        delegate.reset(config);
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
        return delegate.allocate(allocator);
    }

    @Override
    public int guess() {
        return delegate.guess();
    }

    @Override
    public void incMessagesRead(int messageCount) {
        delegate.incMessagesRead(messageCount);
    }

    @Override
    public void lastBytesRead(int byteCount) {
        delegate.lastBytesRead(byteCount);
    }

    @Override
    public int lastBytesRead() {
        return delegate.lastBytesRead();
    }

    @Override
    public void attemptedBytesRead(int byteCount) {
        delegate.attemptedBytesRead(byteCount);
    }

    @Override
    public int attemptedBytesRead() {
        return delegate.attemptedBytesRead();
    }

    @Override
    public boolean continueReading() {
        return delegate.continueReading();
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
        return delegate.continueReading(mayHaveMoreData);
    }

    @Override
    public void readComplete() {
        delegate.readComplete();
    }
}
