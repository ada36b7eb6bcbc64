package io.runflat.storage.wal;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: writes one frame at a time with O_DSYNC, no sooner than the commit interval after the last. Runs on the
 * WAL loop; the public methods are thread-safe.
 */
public final class WalWriter {
    /** A commit into a sparse file also commits the file system's journal, which multiplies its disk operations. */
    private static final int SPARSE_INTERVAL_FACTOR = 4;

    /**
     * Under the rate limit, a frame has the bytes of one such interval, and the next commit follows at most this much
     * later.
     */
    private static final long LIMITED_INTERVAL_MS = 100;

    /** During a deferral, bandwidth is scarcer than space, so a shared file may be mostly batches that are copied. */
    private static final double DEFERRAL_MIN_FRACTION = 0.25;

    private final DirectoryContext context;
    private final WalRateLimit rateLimit;
    private final EventLoop loop;
    private final WalFilePool files;
    private final long salt;
    private final CompressionPolicy compression;
    private final FrameBuilder builder;
    private final Runnable commitTask = this::commitFrame;
    private final AtomicLong requestedMetadataVersion;

    /** While true, a task will look at the queue, so a shard need not wake the loop. True until the start. */
    private final AtomicBoolean active = new AtomicBoolean(true);

    private @Nullable FileHandle openFile;
    private boolean fileSparse;
    private long frameStartNanos;
    private long largeBatchBytesInFile;
    /** The size of the current frame that the rate limit allows, or 0 if the limit does not apply. */
    private long limitedFrameBytes;

    private volatile WalCursor cursor;
    private final AtomicLong writtenEntryBytes = new AtomicLong();
    private volatile long durableMetadataVersion;
    private volatile boolean lastFrameHasMutation;

    public WalWriter(
            DirectoryContext context,
            EventLoop loop,
            WalFilePool files,
            long salt,
            WalCursor cursor,
            long metadataVersion) {
        this.context = context;
        this.loop = loop;
        this.files = files;
        this.salt = salt;
        this.cursor = cursor;
        this.fileSparse = cursor.file().shared();
        this.durableMetadataVersion = metadataVersion;
        this.requestedMetadataVersion = new AtomicLong(metadataVersion);
        this.rateLimit = new WalRateLimit(
                context.scheduler()::getUnpacedNanos,
                (long) context.config().wal().maxFileCount()
                        * context.config().wal().fileBytes());
        this.compression = new CompressionPolicy(context.clock());
        this.builder = new FrameBuilder(context.config().wal().maxFrameBytes(), context.clock(), compression);
    }

    public WalRateLimit getRateLimit() {
        return rateLimit;
    }

    /** Returns whether the CPU limits the write rate, so that flushes should store their batches uncompressed. */
    public boolean isCompressionSuspended() {
        return compression.isSuspended();
    }

    public void startWriting() {
        loop.execute(commitTask);
    }

    /** The location of the next frame. All earlier frames are durable. */
    public WalCursor getCursor() {
        return cursor;
    }

    /** The uncompressed size of all frames since the directory was opened. */
    public long getWrittenEntryBytes() {
        return writtenEntryBytes.get();
    }

    public void recordMetadataVersion(long version) {
        requestedMetadataVersion.accumulateAndGet(version, Math::max);
    }

    public long getRequestedMetadataVersion() {
        return requestedMetadataVersion.get();
    }

    public long getDurableMetadataVersion() {
        return durableMetadataVersion;
    }

    /**
     * Returns whether a frame is useful even without entries. Only a later frame lets recovery tell damage to the last
     * one from a torn write.
     */
    public boolean needsAnotherFrame() {
        return lastFrameHasMutation || requestedMetadataVersion.get() > durableMetadataVersion;
    }

    /** Requires a stopped directory. Afterwards the writer reads no payload. */
    public CompletableFuture<Void> closeWriter() {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        loop.execute(() -> {
            try {
                closeFile();
            } catch (IOException e) {
                context.status().failDirectory(e);
            }
            closed.complete(null);
        });
        return closed;
    }

    void enqueueEntries(List<WalEntry> entries) {
        if (!context.status().isStopped()) {
            builder.enqueueEntries(entries);
            activateIfIdle();
        }
    }

    private void activateIfIdle() {
        if (!active.get() && active.compareAndSet(false, true)) {
            loop.execute(commitTask);
        }
    }

    private void commitFrame() {
        if (context.status().isStopped()) {
            return;
        }
        if (!builder.hasEntries()) {
            active.set(false);
            if (builder.hasEntries()) {
                activateIfIdle();
            }
            return;
        }
        try {
            FileHandle file = openFileWithSpace();
            if (file != null) {
                frameStartNanos = context.clock().getMonotonicNanos();
                builder.fillFrame(chooseFrameBytes());
                // Read after the entries were taken, so it is at least the version that preceded any of them.
                long metadataVersion = requestedMetadataVersion.get();
                writeFrame(file, builder.sealFrame(cursor.sequence(), metadataVersion, salt), metadataVersion);
            }
        } catch (IOException e) {
            context.status().failDirectory(e);
        }
    }

    /** Returns null if no file is free. The pool then resumes the writer. */
    private @Nullable FileHandle openFileWithSpace() throws IOException {
        if (cursor.isAtEndOfFile()) {
            closeFile();
            long requestNanos = context.clock().getMonotonicNanos();
            WalFile next = files.takeFile(prefersSharedFile(), () -> loop.execute(() -> resumeAfterWait(requestNanos)));
            if (next == null) {
                CodeProbes.recordHit("storage.wal_without_free_file");
                return null;
            }
            cursor = new WalCursor(next, 0, cursor.sequence());
            fileSparse = files.removeSparseMark(next);
            largeBatchBytesInFile = 0;
        }
        if (openFile == null) {
            openFile = context.fileSystem()
                    .openFile(context.path().resolve(cursor.file().getRelativePath()), OpenMode.DIRECT_SYNC_WRITE);
        }
        return openFile;
    }

    private void resumeAfterWait(long startNanos) {
        compression.recordWait(context.clock().getMonotonicNanos() - startNanos);
        commitFrame();
    }

    /** A full disk has space only in the pre-written files. */
    private int chooseFrameBytes() {
        int fileBytes = cursor.file().sizeBytes() - cursor.position();
        long remainingBytes = fileBytes
                + (long) files.getRemainingCount() * context.config().wal().fileBytes();
        if (!rateLimit.updateRate(remainingBytes)) {
            limitedFrameBytes = 0;
            return fileBytes;
        }
        CodeProbes.recordHit("storage.wal_rate_limited");
        limitedFrameBytes = Blocks.alignUp(1 + rateLimit.getBytesPerSecond() / 1_000 * LIMITED_INTERVAL_MS);
        return (int) Math.min(fileBytes, limitedFrameBytes);
    }

    private boolean prefersSharedFile() {
        double minFraction = context.config().sharing().minFraction();
        if (context.deferral().isActive()) {
            minFraction = Math.min(minFraction, DEFERRAL_MIN_FRACTION);
        }
        return largeBatchBytesInFile > minFraction * cursor.file().sizeBytes()
                && !context.status().isFull();
    }

    private void writeFrame(FileHandle file, ByteBuffer frame, long metadataVersion) {
        if (context.status().isStopped()) {
            return;
        }
        long startNanos = context.clock().getMonotonicNanos();
        try {
            file.write(frame.clear(), cursor.position());
        } catch (DiskFullException e) {
            // A sparse file or a copy-on-write file system needs space. The retry writes the whole frame again.
            context.status().recordDiskFull();
            loop.scheduleMs(context.config().timing().tickMs(), () -> writeFrame(file, frame, metadataVersion));
            return;
        } catch (IOException e) {
            context.status().failDirectory(e);
            return;
        }
        long latencyNanos = context.clock().getMonotonicNanos() - startNanos;
        compression.recordWrite(latencyNanos);
        long intervalNanos = context.scheduler().recordCommit(frame.capacity(), latencyNanos);
        if (cursor.file().shared()) {
            builder.publishLocations(cursor);
        }
        if (fileSparse) {
            intervalNanos = Math.max(
                    intervalNanos,
                    SPARSE_INTERVAL_FACTOR * context.config().wal().minCommitIntervalNanos());
        }
        writtenEntryBytes.addAndGet(builder.getEntryBytes());
        largeBatchBytesInFile += builder.getLargeBatchBytes();
        cursor = cursor.skipFrame(frame.capacity());
        durableMetadataVersion = metadataVersion;
        lastFrameHasMutation = builder.containsMutation();
        builder.reportDurableEntries();
        long limitedNanos = limitedFrameBytes == 0
                ? 0
                : TimeUnit.MILLISECONDS.toNanos(LIMITED_INTERVAL_MS) * frame.capacity() / limitedFrameBytes;
        context.deferral().recordCommit(frame.capacity(), Math.max(latencyNanos, limitedNanos));
        compression.recordWait(Math.max(0, limitedNanos - latencyNanos));
        // The next frame needs about as long to build as this one, so its write starts one interval after this write.
        long idleNanos = builder.isFull() ? 0 : intervalNanos - (startNanos - frameStartNanos);
        long delayNanos = Math.max(idleNanos, limitedNanos) - latencyNanos;
        if (delayNanos > 0) {
            loop.scheduleNanos(delayNanos, commitTask);
        } else {
            loop.execute(commitTask);
        }
    }

    private void closeFile() throws IOException {
        if (openFile != null) {
            openFile.close();
            openFile = null;
        }
    }
}
