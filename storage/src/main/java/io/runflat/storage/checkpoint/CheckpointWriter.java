package io.runflat.storage.checkpoint;

import io.netty.buffer.Unpooled;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.file.BlockWriter;
import io.runflat.storage.file.Checksums;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.log.LogImage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Iterator;

/** Writes one checkpoint to a temporary file and renames it. Owned by the background loop. */
public final class CheckpointWriter implements Closeable {
    private final DirectoryContext context;
    private final FileHandle file;
    private final BlockWriter output;

    public CheckpointWriter(DirectoryContext context, ByteBuffer staging) throws IOException {
        this.context = context;
        deleteTemporaryFile(context);
        this.file = context.fileSystem().openFile(getTemporaryPath(context), FileSystem.OpenMode.DIRECT_WRITE);
        this.output = new BlockWriter(file, 0, staging, context.scheduler()::recordWrite);
        writeRecord(
                CheckpointFormat.HEADER,
                Unpooled.copyInt(CheckpointFormat.MAGIC, FormatVersion.CURRENT).nioBuffer());
    }

    static void deleteTemporaryFile(DirectoryContext context) throws IOException {
        context.fileSystem().deleteIfExists(getTemporaryPath(context));
    }

    private static Path getTemporaryPath(DirectoryContext context) {
        return context.path().resolve(CheckpointFormat.FILE_NAME + ".tmp");
    }

    public long getSizeBytes() {
        return output.getPosition();
    }

    public void writeImage(LogImage image) throws IOException {
        writeRecords(CheckpointRecord.listRecords(image).iterator(), Long.MAX_VALUE);
    }

    /** Stops after the record that reaches {@code maxBytes}. */
    void writeRecords(Iterator<CheckpointRecord> records, long maxBytes) throws IOException {
        long startPosition = output.getPosition();
        while (records.hasNext() && output.getPosition() - startPosition < maxBytes) {
            CheckpointRecord record = records.next();
            writeRecord(record.type(), record.bodyEncoder().get());
        }
    }

    public static Path getCheckpointPath(DirectoryContext context) {
        return context.path().resolve(CheckpointFormat.FILE_NAME);
    }

    /** Requires that the segments of all images are durable. */
    public void commitCheckpoint(CheckpointSummary summary) throws IOException {
        finishFile(summary);
        replaceCheckpoint();
    }

    /** The first step of {@link #commitCheckpoint}, which recovery does not see. */
    public void finishFile(CheckpointSummary summary) throws IOException {
        writeRecord(
                CheckpointFormat.SUMMARY,
                summary.encodeSummary(Unpooled.buffer()).nioBuffer());
        output.finishWriting((byte) 0);
        file.sync();
    }

    /** The second step of {@link #commitCheckpoint}. */
    public void replaceCheckpoint() throws IOException {
        context.fileSystem().renameFile(getTemporaryPath(context), getCheckpointPath(context));
        context.fileSystem().syncDirectory(context.path());
    }

    private void writeRecord(byte type, ByteBuffer body) throws IOException {
        long salt = CheckpointFormat.computeSalt(output.getPosition(), type);
        int checksum = Checksums.computeChecksum(salt, body, body.position(), body.remaining());
        ByteBuffer header = ByteBuffer.allocate(CheckpointFormat.RECORD_HEADER_SIZE);
        output.putBytes(
                header.putInt(body.remaining()).putInt(checksum).put(type).flip());
        output.putBytes(body);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
