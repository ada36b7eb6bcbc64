package io.runflat.storage.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;

/**
 * Captures the logs of one shard for one checkpoint, a few per loop turn. A log with much committed data is flushed
 * first. The image of any other contains its data, which saves a write and a sync for each slow partition.
 */
public final class ImageCollector {
    private static final int MAX_LOGS_PER_TURN = 256;
    private static final int MAX_STATE_BYTES_PER_TURN = 1 << 20;

    /** Called on the shard's loop. */
    public interface ImageSink {
        /** {@code onWritten} is thread-safe, and must run once the images are no longer needed. */
        void acceptImages(List<LogImage> images, Runnable onWritten);

        void completeShard();
    }

    private final ShardResources shard;
    private final SegmentFlusher flusher;
    private final ImageSink sink;
    private final Queue<WalBackedLog> readyLogs = new ArrayDeque<>();
    private int flushingCount;
    private boolean captureRunning = true;

    ImageCollector(ShardResources shard, SegmentFlusher flusher, ImageSink sink) {
        this.shard = shard;
        this.flusher = flusher;
        this.sink = sink;
    }

    void collectImages(Collection<WalBackedLog> logs) {
        for (WalBackedLog log : logs) {
            if (log.state.tail.getFlushableBytes() < shard.config.segments().relogLimitBytes()) {
                readyLogs.add(log);
            } else {
                flushingCount++;
                flusher.flushCompletely(log.core, () -> addFlushedLog(log));
            }
        }
        captureReadyLogs();
    }

    private void addFlushedLog(WalBackedLog log) {
        flushingCount--;
        readyLogs.add(log);
        if (!captureRunning) {
            captureRunning = true;
            shard.loop.execute(this::captureReadyLogs);
        }
    }

    /** The next group is captured when this one is written, which bounds the heap of the images. */
    private void captureReadyLogs() {
        List<LogImage> images = new ArrayList<>();
        long stateBytes = 0;
        while (!readyLogs.isEmpty() && images.size() < MAX_LOGS_PER_TURN && stateBytes < MAX_STATE_BYTES_PER_TURN) {
            WalBackedLog log = readyLogs.remove();
            if (!log.core.isClosed()) {
                images.add(log.createImage());
                stateBytes += images.getLast().state().length
                        + images.getLast().history().estimateHeapBytes();
            }
        }
        if (!images.isEmpty()) {
            sink.acceptImages(
                    images,
                    () -> shard.loop.execute(() -> {
                        images.forEach(image -> shard.memory.unpinRuns(image.unflushedRuns()));
                        captureReadyLogs();
                    }));
        } else if (flushingCount == 0) {
            sink.completeShard();
        } else {
            captureRunning = false;
        }
    }
}
