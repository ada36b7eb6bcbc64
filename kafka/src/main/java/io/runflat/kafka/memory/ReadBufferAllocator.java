package io.runflat.kafka.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Large reads let a whole Produce request arrive in one buffer, which is then used without a copy. While request memory
 * is exhausted, {@link ReadAdmission} limits their size.
 */
public final class ReadBufferAllocator extends AdaptiveRecvByteBufAllocator {
    public interface ReadListener {
        /** Precedes the delivery of the bytes to the pipeline. After a full buffer, the socket may hold more. */
        void onSocketRead(int byteCount, boolean isBufferFull);
    }

    private final IntSupplier maxReadBytes;
    private final ReadListener listener;

    public ReadBufferAllocator(IntSupplier maxReadBytes, ReadListener listener) {
        super(2048, 16 * 1024, 1 << 20);
        this.maxReadBytes = maxReadBytes;
        this.listener = listener;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new LimitedHandle((ExtendedHandle) super.newHandle());
    }

    private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle adaptiveHandle;

        LimitedHandle(ExtendedHandle adaptiveHandle) {
            super(adaptiveHandle);
            this.adaptiveHandle = adaptiveHandle;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return allocator.ioBuffer(Math.min(guess(), maxReadBytes.getAsInt()));
        }

        @Override
        public void lastBytesRead(int byteCount) {
            super.lastBytesRead(byteCount);
            if (byteCount > 0) {
                listener.onSocketRead(byteCount, byteCount == attemptedBytesRead());
            }
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
            return adaptiveHandle.continueReading(hasMoreData);
        }
    }
}
