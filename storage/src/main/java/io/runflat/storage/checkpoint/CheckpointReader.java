package io.runflat.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.file.Checksums;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.log.ImageParts;
import io.runflat.storage.log.LogReplayer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Restores the logs of a checkpoint. A damaged body loses one log; a damaged length loses the rest of the file. */
public final class CheckpointReader {
    private static final int READ_BYTES = 1 << 20;

    private final Path path;
    private final FileSystem fileSystem;
    private final LogReplayer replayer;
    private ImageParts parts;
    private @Nullable CheckpointSummary summary;
    private boolean damaged;

    public CheckpointReader(DirectoryContext context, LogReplayer replayer) {
        this.path = context.path().resolve(CheckpointFormat.FILE_NAME);
        this.fileSystem = context.fileSystem();
        this.replayer = replayer;
        this.parts = replayer.createImageParts();
    }

    /** Null if the file is missing or its end is unreadable. */
    public @Nullable CheckpointSummary getSummary() {
        return summary;
    }

    public boolean isIntact() {
        return summary != null && !damaged;
    }

    public void restoreLogs() throws IOException {
        if (!fileSystem.exists(path)) {
            return;
        }
        try (FileHandle file = fileSystem.openFile(path, FileSystem.OpenMode.BUFFERED)) {
            long fileBytes = file.getSize();
            long position = 0;
            ByteBuffer header = ByteBuffer.allocate(CheckpointFormat.RECORD_HEADER_SIZE);
            while (summary == null && file.read(header.clear(), position) == header.capacity()) {
                int length = header.flip().getInt();
                int checksum = header.getInt();
                byte type = header.get();
                if (length <= 0 || length > fileBytes - position - header.capacity()) {
                    return;
                }
                ByteBuffer body = readBody(file, position, type, length, checksum);
                if (body != null) {
                    applyRecord(type, Unpooled.wrappedBuffer(body));
                } else {
                    damaged = true;
                    parts = replayer.createImageParts();
                }
                position += header.capacity() + length;
            }
        }
    }

    /**
     * Returns null if the checksum differs. No length is too large, since version 1 has a log's whole history in one
     * record. A long record is verified before it is allocated, so that a damaged length cannot exhaust the heap.
     */
    private static @Nullable ByteBuffer readBody(
            FileHandle file, long recordPosition, byte type, int length, int expectedChecksum) throws IOException {
        long position = recordPosition + CheckpointFormat.RECORD_HEADER_SIZE;
        CRC32C checksum = Checksums.startChecksum(CheckpointFormat.computeSalt(recordPosition, type));
        ByteBuffer buffer = ByteBuffer.allocate(Math.min(length, READ_BYTES));
        for (long offset = 0; offset < length; offset += READ_BYTES) {
            file.read(buffer.clear().limit((int) Math.min(READ_BYTES, length - offset)), position + offset);
            checksum.update(buffer.flip());
        }
        if ((int) checksum.getValue() != expectedChecksum) {
            return null;
        }
        if (length > READ_BYTES) {
            buffer = ByteBuffer.allocate(length);
            // In slices, because the JDK reads through a direct buffer of the same size.
            for (long offset = 0; offset < length; offset += READ_BYTES) {
                file.read(buffer.slice((int) offset, (int) Math.min(READ_BYTES, length - offset)), position + offset);
            }
        }
        return buffer.clear();
    }

    private void applyRecord(byte type, ByteBuf body) throws IOException {
        switch (type) {
            case CheckpointFormat.HEADER -> FormatVersion.requireSupported(body.getInt(Integer.BYTES), path);
            case CheckpointFormat.BATCHES -> parts.addRun(body);
            case CheckpointFormat.VERSION_3_HISTORY -> parts.addHistoryPiece(body, FormatVersion.THIRD);
            case CheckpointFormat.VERSION_4_HISTORY -> parts.addHistoryPiece(body, FormatVersion.FOURTH);
            case CheckpointFormat.HISTORY -> parts.addHistoryPiece(body, FormatVersion.FIFTH);
            case CheckpointFormat.VERSION_3_RECEIVED_HISTORY ->
                parts.addReceivedHistoryPiece(body, FormatVersion.THIRD);
            case CheckpointFormat.VERSION_4_RECEIVED_HISTORY ->
                parts.addReceivedHistoryPiece(body, FormatVersion.FOURTH);
            case CheckpointFormat.RECEIVED_HISTORY -> parts.addReceivedHistoryPiece(body, FormatVersion.FIFTH);
            case CheckpointFormat.VERSION_1_LOG -> restoreLog(body, FormatVersion.FIRST);
            case CheckpointFormat.VERSION_2_LOG -> restoreLog(body, FormatVersion.SECOND);
            case CheckpointFormat.VERSION_3_LOG -> restoreLog(body, FormatVersion.THIRD);
            case CheckpointFormat.VERSION_4_LOG -> restoreLog(body, FormatVersion.FOURTH);
            case CheckpointFormat.LOG -> restoreLog(body, FormatVersion.FIFTH);
            case CheckpointFormat.SUMMARY -> summary = CheckpointSummary.decodeSummary(body);
            default -> throw new IOException(path + " has the unknown record type " + type);
        }
    }

    private void restoreLog(ByteBuf body, int formatVersion) throws IOException {
        if (body.readInt() == parts.getRecordCount()) {
            replayer.restoreImage(body, parts, formatVersion);
        }
        parts = replayer.createImageParts();
    }
}
