package io.runflat.storage.segment;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.history.PageContent;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One immutable file per page of evicted producer rows, beside the segments. A file is durable before a checkpoint or a
 * WAL entry refers to it, and is deleted after a checkpoint that does not list it. Thread-safe, except where noted.
 */
public final class ProducerPageFiles {
    /** The directory that these files share with the segments. Owned by the background loop. */
    interface Directory {
        /** Thread-safe. */
        Path getDirectory();

        long createFileId();

        void recordUnsyncedFile(Path path);

        void syncFiles(List<Path> paths) throws IOException;

        void syncDirectory() throws IOException;

        void deleteFiles(List<Path> paths);
    }

    static final String SUFFIX = ".producers";

    private static final Logger LOGGER = LoggerFactory.getLogger(ProducerPageFiles.class);

    /** Above this, evictions and other background work wait for the writes. */
    private static final long BACKLOG_BYTES = 1 << 20;

    private static final long MIN_UNWRITTEN_LIMIT_BYTES = 16 << 20;
    private static final int MAX_PAGES_PER_TASK = 16;

    private final DirectoryContext context;
    private final Directory segmentFiles;
    private final Queue<PageContent> unwrittenPages = new ArrayDeque<>();
    private final List<Runnable> backlogListeners = new ArrayList<>();
    private long unwrittenBytes;
    private boolean isWriting;

    // Owned by the background loop.
    private final Set<Long> fileIds = new HashSet<>();
    private long uncheckedBytes;

    ProducerPageFiles(DirectoryContext context, Directory segmentFiles) {
        this.context = context;
        this.segmentFiles = segmentFiles;
        var _ = context.status().getFailure().whenComplete((_, _) -> notifyBacklogListeners());
    }

    /** A page takes at least one block. */
    public static int getStoredBytes(PageContent content) {
        return Math.ceilDiv(content.getSizeBytes(), FileSystem.BLOCK_SIZE) * FileSystem.BLOCK_SIZE;
    }

    /** Queues the page unless it is written. Returns false, without that, if the unwritten pages are at their limit. */
    public synchronized boolean tryAddPage(PageContent content) {
        if (content.getUnwrittenBytes() == null) {
            return true;
        }
        if (isAtLimit()) {
            LOGGER.debug("A received page of idle producers is forgotten: unwrittenBytes={}", unwrittenBytes);
            return false;
        }
        addPage(content);
        return true;
    }

    /** For a caller that has checked {@link #hasBacklog}. */
    public synchronized void addPage(PageContent content) {
        unwrittenPages.add(content);
        unwrittenBytes += getStoredBytes(content);
    }

    private synchronized boolean isAtLimit() {
        return unwrittenBytes
                >= Math.max(MIN_UNWRITTEN_LIMIT_BYTES, context.config().memory().budgetBytes() / 16);
    }

    public synchronized boolean hasBacklog() {
        return unwrittenBytes >= BACKLOG_BYTES;
    }

    /** Runs {@code listener} on any thread, once the backlog has ended or its writes have failed. */
    public void runAfterBacklog(Runnable listener) {
        synchronized (this) {
            if (isWriting && hasBacklog() && !context.status().isStopped()) {
                backlogListeners.add(listener);
                return;
            }
        }
        listener.run();
    }

    /** Writes the queued pages in the background. A full disk ends that until the next call. */
    public void startWriting() {
        synchronized (this) {
            if (isWriting || unwrittenPages.isEmpty()) {
                return;
            }
            isWriting = true;
        }
        context.background().submitPacedTask(this::runWriteTask);
    }

    /** Makes room for {@link #tryAddPage}. For recovery, on the background loop. */
    public void writeExcessPages() throws IOException {
        while (isAtLimit()) {
            writeNextPages();
        }
    }

    /** Returns null if the file is missing or corrupt. On the loop of {@code readBuffer}. */
    byte @Nullable [] readPage(PageContent content, ReadBuffer readBuffer) throws IOException {
        Path path = getPath(content.getFileId());
        try (FileHandle file = StoredFiles.openIfReadable(context.fileSystem(), path)) {
            if (file == null) {
                return null;
            }
            ByteBuffer buffer = readBuffer.prepareBuffer(getStoredBytes(content));
            byte[] bytes = new byte
                    [Math.min(content.getSizeBytes(), context.blockReader().readBlocks(file, path, buffer, 0))];
            buffer.get(0, bytes);
            return content.matchesBytes(bytes) ? bytes : null;
        }
    }

    /** The space of replaced pages returns only with a checkpoint. On the background loop. */
    public boolean needsCheckpoint() {
        return uncheckedBytes > context.config().wal().getMaxReplayBytes() / 4;
    }

    /** Returns a modifiable copy, for a checkpoint that starts. On the background loop. */
    public Set<Long> listFileIds() {
        uncheckedBytes = 0;
        return new HashSet<>(fileIds);
    }

    /** On the background loop. */
    public void deleteFiles(Set<Long> unusedFileIds) {
        fileIds.removeAll(unusedFileIds);
        segmentFiles.deleteFiles(
                unusedFileIds.stream().sorted().map(this::getPath).toList());
    }

    /** For recovery. */
    void addFile(long fileId) {
        fileIds.add(fileId);
    }

    /** A paced task that throws on a full disk would block the checkpoint, which frees space. */
    private void runWriteTask() throws IOException {
        boolean isFull = false;
        try {
            writeNextPages();
        } catch (DiskFullException e) {
            context.status().recordDiskFull();
            isFull = true;
        }
        boolean continues;
        synchronized (this) {
            continues = !isFull && !unwrittenPages.isEmpty();
            isWriting = continues;
        }
        if (!continues || !hasBacklog()) {
            notifyBacklogListeners();
        }
        if (continues) {
            context.background().submitPacedTask(this::runWriteTask);
        }
    }

    private void notifyBacklogListeners() {
        List<Runnable> listeners;
        synchronized (this) {
            listeners = List.copyOf(backlogListeners);
            backlogListeners.clear();
        }
        listeners.forEach(Runnable::run);
    }

    /** The pages of one call share a commit of the file system's journal. */
    private void writeNextPages() throws IOException {
        List<PageContent> contents;
        synchronized (this) {
            contents = unwrittenPages.stream().limit(MAX_PAGES_PER_TASK).toList();
        }
        List<Long> newFileIds =
                contents.stream().map(_ -> segmentFiles.createFileId()).toList();
        List<Path> paths = newFileIds.stream().map(this::getPath).toList();
        try {
            for (int index = 0; index < contents.size(); index++) {
                writePage(contents.get(index), paths.get(index));
            }
            segmentFiles.syncFiles(paths);
            segmentFiles.syncDirectory();
        } catch (DiskFullException e) {
            segmentFiles.deleteFiles(paths);
            throw e;
        }
        fileIds.addAll(newFileIds);
        for (int index = 0; index < contents.size(); index++) {
            uncheckedBytes += getStoredBytes(contents.get(index));
            contents.get(index).recordWrite(newFileIds.get(index));
            synchronized (this) {
                unwrittenBytes -= getStoredBytes(unwrittenPages.remove());
            }
        }
    }

    private void writePage(PageContent content, Path path) throws IOException {
        try (FileHandle file = context.fileSystem().openFile(path, FileSystem.OpenMode.BUFFERED)) {
            file.write(ByteBuffer.wrap(Objects.requireNonNull(content.getUnwrittenBytes())), 0);
        }
        CodeProbes.recordHit("storage.producer_page_written");
        context.scheduler().recordWrite(content.getSizeBytes());
        context.background().getLoop().recordProgress();
        segmentFiles.recordUnsyncedFile(path);
    }

    private Path getPath(long fileId) {
        return segmentFiles.getDirectory().resolve("evicted_%016x%s".formatted(fileId, SUFFIX));
    }
}
