package io.runflat.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.file.Checksums;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.log.LogReplayer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Restores the logs of a checkpoint. A damaged body loses one log; a damaged length loses the rest of the file. */
public final class CheckpointReader {
    /** Longer than any batch or log state; it keeps a damaged length from exhausting the heap. */
    private static final int MAX_RECORD_BYTES = 256 << 20;

    private final Path path;
    private final FileSystem fileSystem;
    private final LogReplayer replayer;
    private final List<ByteBuf> runs = new ArrayList<>();
    private @Nullable CheckpointSummary summary;
    private boolean damaged;

    public CheckpointReader(DirectoryContext context, LogReplayer replayer) {
        this.path = context.path().resolve(CheckpointFormat.FILE_NAME);
        this.fileSystem = context.fileSystem();
        this.replayer = replayer;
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
                if (length <= 0 || length > Math.min(MAX_RECORD_BYTES, fileBytes - position)) {
                    return;
                }
                ByteBuffer body = ByteBuffer.allocate(length);
                file.read(body, position + header.capacity());
                if (checksum
                        == Checksums.computeChecksum(CheckpointFormat.computeSalt(position, type), body, 0, length)) {
                    applyRecord(type, Unpooled.wrappedBuffer(body.clear()));
                } else {
                    damaged = true;
                    runs.clear();
                }
                position += header.capacity() + length;
            }
        }
    }

    private void applyRecord(byte type, ByteBuf body) throws IOException {
        switch (type) {
            case CheckpointFormat.HEADER -> FormatVersion.requireSupported(body.getInt(Integer.BYTES), path);
            case CheckpointFormat.BATCHES -> runs.add(body);
            case CheckpointFormat.VERSION_1_LOG, CheckpointFormat.LOG -> {
                if (body.readInt() == runs.size()) {
                    replayer.restoreImage(
                            body, runs, type == CheckpointFormat.LOG ? FormatVersion.CURRENT : FormatVersion.FIRST);
                }
                runs.clear();
            }
            case CheckpointFormat.SUMMARY -> summary = CheckpointSummary.decodeSummary(body);
            default -> throw new IOException(path + " has the unknown record type " + type);
        }
    }
}
