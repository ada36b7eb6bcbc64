package io.runflat.storage.wal;

import static io.runflat.common.Checks.checkFormat;
import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.file.BlockCompressor;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Replays the chain of frames with consecutive sequence numbers, and decides why it ends. A stale frame in a recycled
 * file has a lower sequence, so it ends the chain like a torn one. An unreadable block is an error only if it may
 * continue the chain. Runs on the background loop.
 */
public final class WalRecovery {
    private static final long DAMAGED_FIRST_BLOCK = -1;

    /** Far above the number that can be live or spare at once. */
    private static final int MAX_SHARED_FILE_COUNT = 1 << 16;

    private final DirectoryContext context;
    private final long salt;
    private final Map<WalFile, Long> firstSequences = new LinkedHashMap<>();
    private final List<WalFile> liveFiles = new ArrayList<>();
    private final List<Path> unusableFiles = new ArrayList<>();
    private final List<WalFile> filesWithOverwrittenTrailer = new ArrayList<>();
    private ByteBuffer content = Blocks.allocateBuffer(BLOCK_SIZE);
    private ByteBuffer decompressed = Blocks.allocateBuffer(BLOCK_SIZE);
    private WalCursor cursor = WalCursor.beforeAnyFile(1);
    private long metadataVersion;
    private int nextFileIndex;
    private int removedFileCount;
    private int sharedEndIndex;
    private boolean sharedFileLost;
    private boolean discardedFrame;

    /** Reads the first block of each file. A file of the wrong size counts as missing. */
    public WalRecovery(DirectoryContext context, long salt) throws IOException {
        this.context = context;
        this.salt = salt;
        for (String name : context.fileSystem().listDirectory(context.path().resolve(WalFile.DIRECTORY_NAME))) {
            WalFile file = WalFile.parseName(name);
            if (file == null) {
                removedFileCount += name.endsWith(WalFileRemover.REMOVED_SUFFIX) ? 1 : 0;
                continue;
            }
            nextFileIndex = Math.max(nextFileIndex, file.index() + 1);
            try (FileHandle handle = openFile(file)) {
                if (handle.getSize() == file.sizeBytes()) {
                    firstSequences.put(file, readSequence(handle, file, 0));
                } else {
                    unusableFiles.add(getPath(file));
                }
            }
        }
    }

    /** Adds the shared files that are live or spare. Older ones are never listed or opened. */
    public void loadSharedFiles(int firstIndex, int endIndex) throws IOException {
        checkFormat(
                firstIndex >= 0 && endIndex >= 0 && endIndex - firstIndex <= MAX_SHARED_FILE_COUNT,
                "Invalid index range of the shared WAL files: firstIndex=%s, endIndex=%s",
                firstIndex,
                endIndex);
        sharedEndIndex = endIndex;
        for (int index = firstIndex; index < endIndex; index++) {
            try (FileHandle handle = openFile(new WalFile(index, 0, true))) {
                sharedFileLost |= !loadSharedFile(handle, index);
            } catch (NoSuchFileException e) {
                sharedFileLost = true;
            }
        }
    }

    /**
     * Returns false if the file may be truncated or overwritten. With a damaged trailer, the configured size and an
     * intact first header are the evidence against that.
     */
    private boolean loadSharedFile(FileHandle handle, int index) throws IOException {
        long trailerPosition = Blocks.alignDown(handle.getSize()) - BLOCK_SIZE;
        if (trailerPosition <= 0 || trailerPosition > Integer.MAX_VALUE) {
            return false;
        }
        WalFile file = new WalFile(index, (int) trailerPosition, true);
        long firstSequence = readSequence(handle, file, 0);
        long trailerSequence = readSequence(handle, file, trailerPosition);
        if (trailerSequence != FrameHeader.UNUSED_FILE.sequence()
                && !context.blockReader().isBadBlock(getPath(file), trailerPosition)) {
            if (trailerSequence != DAMAGED_FIRST_BLOCK
                    || firstSequence == DAMAGED_FIRST_BLOCK
                    || file.sizeBytes() != context.config().wal().fileBytes()) {
                return false;
            }
            if (!FrameHeader.hasMagicOrVersion(content, 0)) {
                filesWithOverwrittenTrailer.add(file);
            }
        }
        firstSequences.put(file, firstSequence);
        return true;
    }

    /** Counts the files whose removal a crash has interrupted. */
    public int getRemovedFileCount() {
        return removedFileCount;
    }

    /** Counts the recycled files. */
    public int getFileCount() {
        return (int)
                firstSequences.keySet().stream().filter(file -> !file.shared()).count();
    }

    /**
     * After the replay. The write that replaced a trailer may also have replaced the frames between the cursor and it.
     */
    public boolean hasLostFile() {
        return sharedFileLost
                || !unusableFiles.isEmpty()
                || filesWithOverwrittenTrailer.stream().anyMatch(this::mayHaveUnreplayedFrames);
    }

    /** The cursor enters a file only with its first intact frame. */
    private boolean mayHaveUnreplayedFrames(WalFile file) {
        return file.equals(cursor.file())
                ? !cursor.isAtEndOfFile()
                : firstSequences.getOrDefault(file, 0L) >= cursor.sequence();
    }

    /** Returns whether replay ended at the remains of a frame, which may have been durable. */
    public boolean hasDiscardedFrame() {
        return discardedFrame;
    }

    /** The location of the next frame to write. */
    public WalCursor getCursor() {
        return cursor;
    }

    public long getMetadataVersion() {
        return metadataVersion;
    }

    /** Returns false if a synced frame was lost. {@code handler} has then received the entries before that frame. */
    public boolean replayEntries(WalCursor start, EntryDecoder.EntryHandler handler) throws IOException {
        cursor = start;
        EntryDecoder decoder = new EntryDecoder(handler);
        if (!start.file().equals(WalFile.NONE)) {
            if (!firstSequences.containsKey(start.file())) {
                return false;
            }
            replayFile(start, decoder);
            liveFiles.add(start.file());
        }
        while (cursor.isAtEndOfFile() && replayNextFile(decoder)) {
            liveFiles.add(cursor.file());
        }
        for (Map.Entry<WalFile, Long> entry : firstSequences.entrySet()) {
            if (cursor.isAtEndOfFile() && entry.getValue() == DAMAGED_FIRST_BLOCK) {
                if (!liveFiles.contains(entry.getKey())) {
                    requireReadable(entry.getKey(), 0, BLOCK_SIZE);
                }
                discardedFrame = true;
            }
        }
        if (!liveFiles.isEmpty()) {
            // A killed process may have left its last write readable but not durable.
            try (FileHandle handle = openFile(liveFiles.getLast())) {
                handle.sync();
            }
        }
        return !hasProofOfLoss();
    }

    /**
     * Retires the shared files, and continues above every sequence that any file can contain. A checkpoint must follow.
     *
     * @param firstNeededSequence the start of replay, or 1 if it is not known
     * @return the unusable files, and the recycled files that may have frames from that sequence on. They are not
     *     reused
     */
    public List<Path> discardFrames(long firstNeededSequence) {
        long sequence = cursor.sequence();
        long blockCount = 0;
        for (Map.Entry<WalFile, Long> entry : firstSequences.entrySet()) {
            sequence = Math.max(sequence, entry.getValue());
            blockCount += entry.getKey().sizeBytes() / BLOCK_SIZE;
        }
        List<Path> retiredFiles = new ArrayList<>(unusableFiles);
        for (Map.Entry<WalFile, Long> entry : List.copyOf(firstSequences.entrySet())) {
            WalFile file = entry.getKey();
            boolean mayBeNeeded = liveFiles.contains(file)
                    || entry.getValue() == DAMAGED_FIRST_BLOCK
                    || entry.getValue() >= firstNeededSequence;
            if (file.shared() || mayBeNeeded) {
                firstSequences.remove(file);
            }
            if (!file.shared() && mayBeNeeded) {
                retiredFiles.add(getPath(file));
            }
        }
        cursor = WalCursor.beforeAnyFile(sequence + blockCount);
        liveFiles.clear();
        return retiredFiles;
    }

    public WalFilePool createFilePool() {
        List<WalFile> unusedFiles = new ArrayList<>(firstSequences.keySet());
        unusedFiles.removeAll(liveFiles);
        return new WalFilePool(context.config().wal(), liveFiles, unusedFiles, nextFileIndex, sharedEndIndex);
    }

    /** Several files start with the expected sequence if all but one of those frames were torn. */
    private boolean replayNextFile(EntryDecoder decoder) throws IOException {
        long sequence = cursor.sequence();
        for (Map.Entry<WalFile, Long> entry : firstSequences.entrySet()) {
            if (entry.getValue() == sequence) {
                replayFile(new WalCursor(entry.getKey(), 0, sequence), decoder);
                if (cursor.sequence() > sequence) {
                    return true;
                }
            }
        }
        return false;
    }

    private void replayFile(WalCursor start, EntryDecoder decoder) throws IOException {
        readFile(start.file());
        WalCursor next = start;
        while (!next.isAtEndOfFile()) {
            FrameHeader header = FrameHeader.decodeHeader(content, next.position(), salt);
            if (header == null || header.sequence() != next.sequence()) {
                requireReadable(start.file(), next.position(), BLOCK_SIZE);
                discardedFrame =
                        header == null && FrameHeader.isDamagedHeader(content, next.position(), next.sequence());
                return;
            }
            if (!header.hasIntactPayload(content, next.position())) {
                requireReadable(start.file(), next.position(), header.getFrameBytes());
                CodeProbes.recordHit("storage.torn_tail");
                discardedFrame = true;
                return;
            }
            ByteBuffer payload = content.slice(next.position() + FrameHeader.SIZE, header.payloadBytes());
            decoder.decodePayload(
                    header.isCompressed() ? decompressPayload(payload, start.file()) : payload,
                    header.continuationBytes(),
                    header.formatVersion());
            metadataVersion = Math.max(metadataVersion, header.metadataVersion());
            next = next.skipFrame(header.getFrameBytes());
            cursor = next;
            discardedFrame = false;
        }
    }

    /** The read error may be transient, and discarding the frame would make its loss permanent. */
    private void requireReadable(WalFile file, int startPosition, int sizeBytes) throws IOException {
        for (int position = startPosition; position < startPosition + sizeBytes; position += BLOCK_SIZE) {
            if (context.blockReader().isBadBlock(getPath(file), position)) {
                throw new IOException("The block at position " + position + " of " + getPath(file)
                        + " is unreadable and may hold acknowledged records. Replace the disk if this recurs");
            }
        }
    }

    /** The entries of a frame fit into its file even without compression. */
    private ByteBuffer decompressPayload(ByteBuffer payload, WalFile file) {
        int entryBytes = payload.getInt();
        checkFormat(
                entryBytes > 0 && entryBytes <= file.sizeBytes(),
                "Invalid size of a compressed frame: entryBytes=%s, file=%s",
                entryBytes,
                file);
        if (decompressed.capacity() < entryBytes) {
            decompressed =
                    Blocks.allocateBuffer((int) Blocks.alignUp(Math.max(entryBytes, 2L * decompressed.capacity())));
        }
        ByteBuffer entries = decompressed.slice(0, entryBytes);
        checkFormat(BlockCompressor.decompressBlock(payload, entries), "Invalid compressed frame: file=%s", file);
        return entries;
    }

    /** Looks for a header which states that the first missing frame was synced. */
    private boolean hasProofOfLoss() throws IOException {
        for (Map.Entry<WalFile, Long> entry : firstSequences.entrySet()) {
            WalFile file = entry.getKey();
            if (file.equals(cursor.file())
                    || entry.getValue() == DAMAGED_FIRST_BLOCK
                    || entry.getValue() >= cursor.sequence()) {
                readFile(file);
                for (int position = 0; position < file.sizeBytes(); position += BLOCK_SIZE) {
                    FrameHeader header = FrameHeader.decodeHeader(content, position, salt);
                    if (header != null && header.syncedSequence() >= cursor.sequence()) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private long readSequence(FileHandle handle, WalFile file, long position) throws IOException {
        boolean complete = readContent(handle, file, position, BLOCK_SIZE) == BLOCK_SIZE;
        FrameHeader header = complete ? FrameHeader.decodeHeader(content, 0, salt) : null;
        return header == null ? DAMAGED_FIRST_BLOCK : header.sequence();
    }

    private void readFile(WalFile file) throws IOException {
        if (content.capacity() < file.sizeBytes()) {
            content = Blocks.allocateBuffer(file.sizeBytes());
        }
        try (FileHandle handle = openFile(file)) {
            readContent(handle, file, 0, file.sizeBytes());
        }
    }

    private int readContent(FileHandle handle, WalFile file, long position, int sizeBytes) throws IOException {
        return context.blockReader()
                .readBlocks(handle, getPath(file), content.clear().limit(sizeBytes), position);
    }

    private Path getPath(WalFile file) {
        return context.path().resolve(file.getRelativePath());
    }

    private FileHandle openFile(WalFile file) throws IOException {
        return context.fileSystem().openFile(getPath(file), OpenMode.DIRECT_READ);
    }
}
