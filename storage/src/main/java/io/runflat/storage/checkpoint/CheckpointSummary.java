package io.runflat.storage.checkpoint;

import static io.runflat.common.Checks.checkFormat;
import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.wal.SharedFileRange;
import io.runflat.storage.wal.WalCursor;
import io.runflat.storage.wal.WalFile;

/**
 * The last record of a checkpoint.
 *
 * @param replayStart the images cover every entry that starts before this frame
 * @param formationId a copy from the identity file, like {@code walSalt}
 */
public record CheckpointSummary(
        WalCursor replayStart,
        SharedFileRange sharedFiles,
        long highestLogId,
        long metadataVersion,
        long formationId,
        long walSalt) {

    static CheckpointSummary decodeSummary(ByteBuf input) {
        WalCursor cursor = new WalCursor(
                new WalFile(input.readInt(), input.readInt(), input.readBoolean()), input.readInt(), input.readLong());
        SharedFileRange sharedFiles = new SharedFileRange(input.readInt(), input.readInt());
        checkFormat(
                cursor.position() >= 0
                        && cursor.position() <= cursor.file().sizeBytes()
                        && cursor.position() % BLOCK_SIZE == 0,
                "WAL cursor is not at a block of its file: cursor=%s",
                cursor);
        return new CheckpointSummary(
                cursor, sharedFiles, input.readLong(), input.readLong(), input.readLong(), input.readLong());
    }

    ByteBuf encodeSummary(ByteBuf output) {
        output.writeInt(replayStart.file().index()).writeInt(replayStart.file().sizeBytes());
        output.writeBoolean(replayStart.file().shared());
        output.writeInt(replayStart.position()).writeLong(replayStart.sequence());
        output.writeInt(sharedFiles.oldestIndex()).writeInt(sharedFiles.firstLiveIndex());
        return output.writeLong(highestLogId)
                .writeLong(metadataVersion)
                .writeLong(formationId)
                .writeLong(walSalt);
    }
}
