package io.runflat.kafka.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Large reads let a whole Produce request arrive in one buffer, which is then used without a copy. While request memory
 * is exhausted, a read takes only a small request, so that a large one has to pass {@link ReadAdmission}.
 */
public final class ReadBufferAllocator extends AdaptiveRecvByteBufAllocator {
    public interface ReadListener {
        /** Precedes the delivery of the bytes to the pipeline. After a full buffer, the socket may hold more. */
        void onSocketRead(int byteCount, boolean isBufferFull);
    }

    private final ClientMemoryBudget memory;
    private final ReadListener listener;

    public ReadBufferAllocator(ClientMemoryBudget memory, ReadListener listener) {
        super(2048, 16 * 1024, 1 << 20);
        this.memory = memory;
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
            return allocator.ioBuffer(
                    memory.isExhausted() ? Math.min(guess(), ReadAdmission.SMALL_REQUEST_BYTES) : guess());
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
