package io.runflat.storage.wal;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.WorkClass;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the frames that a recovery would replay, and reports the first corrupt one. The next checkpoint is the
 * repair. Owned by the background loop, which also frees WAL files, so no file is recycled during a step.
 *
 * <p>It runs in the last tenth of {@code storage.scrub.interval.ms}, so a busy directory supersedes most frames without
 * reading them. A corrupt frame counts as {@code wal_corruption} in {@code runflat_storage_damage_total}. The periodic
 * checkpoint also runs while the directory is idle or the scrub is disabled. It follows a check for missing and short
 * WAL files, which are replaced and count as {@code wal_file_missing}. The deletion of the file that is being written
 * fails the directory.
 */
public final class WalScrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(WalScrubber.class);

    private final DirectoryContext context;
    private final WalFilePool pool;
    private final WalWriter writer;
    private final long salt;
    private final Supplier<WalCursor> firstLiveFrame;
    private @Nullable ByteBuffer buffer;
    private WalCursor next;
    private long endSequence;
    private boolean running;

    /** {@code firstLiveFrame} returns the lowest cursor that this process wrote and no checkpoint has superseded. */
    public WalScrubber(
            DirectoryContext context,
            WalFilePool pool,
            WalWriter writer,
            long salt,
            Supplier<WalCursor> firstLiveFrame) {
        this.context = context;
        this.pool = pool;
        this.writer = writer;
        this.salt = salt;
        this.firstLiveFrame = firstLiveFrame;
        this.next = firstLiveFrame.get();
    }

    /** Verifies the frames up to the present end of the WAL. */
    public void startPass() {
        endSequence = writer.getCursor().sequence();
        if (!running) {
            requestStep();
        }
    }

    private void requestStep() {
        running = Math.max(next.sequence(), firstLiveFrame.get().sequence()) < endSequence;
        if (running) {
            context.budget()
                    .requestOperation(
                            WorkClass.SCRUB,
                            context.config().wal().maxFrameBytes(),
                            () -> context.background().submitTask(0, this::runStep));
        }
    }

    private void runStep() throws IOException {
        if (next.sequence() <= firstLiveFrame.get().sequence()) {
            next = firstLiveFrame.get();
        }
        if (next.sequence() < endSequence && !verifyNextFrames()) {
            CodeProbes.recordHit("storage.wal_corruption");
            LOGGER.warn(
                    "The WAL frame at position {} of {} is corrupt or missing. The next checkpoint supersedes it; replace the disk if this recurs",
                    next.position(),
                    getPath());
            next = writer.getCursor();
        }
        requestStep();
    }

    /** Advances over the intact frames of one read, and returns whether there was any. */
    private boolean verifyNextFrames() throws IOException {
        if (next.isAtEndOfFile()) {
            next = new WalCursor(pool.getNextLiveFile(next.file()), 0, next.sequence());
        }
        ByteBuffer content = readFrames();
        int index = 0;
        while (index + FrameHeader.SIZE <= content.limit()) {
            FrameHeader header = FrameHeader.decodeHeader(content, index, salt);
            if (header == null || header.sequence() != next.sequence() || !header.hasIntactPayload(content, index)) {
                break;
            }
            index += header.getFrameBytes();
            next = next.skipFrame(header.getFrameBytes());
        }
        return index > 0;
    }

    /** Reads as much as the largest frame has, but nothing that the writer may be writing. */
    private ByteBuffer readFrames() throws IOException {
        if (buffer == null) {
            buffer = Blocks.allocateBuffer(context.config().wal().maxFrameBytes());
        }
        WalCursor end = writer.getCursor();
        int endPosition =
                end.file().equals(next.file()) ? end.position() : next.file().sizeBytes();
        ByteBuffer content = buffer.slice(0, Math.min(buffer.capacity(), endPosition - next.position()));
        try (FileHandle file = context.fileSystem().openFile(getPath(), OpenMode.DIRECT_READ)) {
            context.blockReader().readBlocks(file, getPath(), content, next.position());
        } catch (NoSuchFileException e) {
            return content.limit(0);
        }
        return content.flip();
    }

    private Path getPath() {
        return context.path().resolve(next.file().getRelativePath());
    }
}
