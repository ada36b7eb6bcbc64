package io.runflat.storage.segment;

import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.MonitoredLoop;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The aligned buffer of one I/O loop. It grows to the largest batch that the loop has read. */
final class ReadBuffer {
    private final MonitoredLoop loop;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private @Nullable ReadBuffer batchBuffer;
    private @Nullable ReadBuffer referenceBuffer;

    ReadBuffer(MonitoredLoop loop) {
        this.loop = loop;
    }

    MonitoredLoop getLoop() {
        return loop;
    }

    /** A second buffer, so that decompressing a block preserves the window of its segment. */
    ReadBuffer getBatchBuffer() {
        if (batchBuffer == null) {
            batchBuffer = new ReadBuffer(loop);
        }
        return batchBuffer;
    }

    /** A third buffer, which holds referenced batches while blocks between them are decompressed. */
    ReadBuffer getReferenceBuffer() {
        if (referenceBuffer == null) {
            referenceBuffer = new ReadBuffer(loop);
        }
        return referenceBuffer;
    }

    /** Returns a buffer of exactly {@code sizeBytes} for the next read, which invalidates the previous result. */
    ByteBuffer prepareBuffer(int sizeBytes) {
        loop.recordProgress();
        if (buffer.capacity() < sizeBytes) {
            buffer = Blocks.allocateBuffer(Math.max(sizeBytes, buffer.capacity() / 2 * 3));
        }
        return buffer.slice(0, sizeBytes);
    }
}
