package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.storage.LogOutline;
import io.runflat.storage.LostRange;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.file.FormatVersion;
import io.runflat.transport.ProtocolVersions;

/** Encodes and decodes what a leader sends. */
public final class LeaderMessages {
    public static final int HEADER_SIZE = Long.BYTES;
    public static final int DATA_ENTRY_OVERHEAD = Fields.ENTRY_HEADER_SIZE + Fields.POSITION_SIZE + Integer.BYTES;

    // Type 2 is reserved.
    private static final byte DATA = 1;

    private static final byte LOG_START = 3;
    private static final byte DIVERGED = 4;
    private static final byte CLOSED = 5;
    private static final byte SNAPSHOT_PIECE = 6;
    private static final byte SKIP = 7;
    private static final byte COMPACTION_OFFSETS = 8;
    private static final byte LOST_RANGE = 9;
    // A leader with protocol version 3 sends the next four types, which are skipped.
    private static final int AWAITED_RETRY_SIZE = 52;
    private static final int LAST_RETRY_SIZE = 34;
    private static final byte AWAITED_RETRY = 20;
    private static final byte RETRY_REMOVED = 21;
    private static final byte RETRIES_CLEARED = 22;
    private static final byte LAST_RETRY = 30;
    private static final byte CONFIRMATION = 23;
    private static final byte LOG_OUTLINE = 24;
    private static final byte EPOCH_MARKER_ID = 25;
    private static final byte FRAGMENT = 31;
    /** Tiering needs cluster version 4, so no earlier follower gets one. */
    private static final byte REMOTE_HEAD = 40;

    public interface Handler {
        void onHeader(long sendTimeNanos);

        /** Zero or more batches of {@code epoch}. An epoch that is new to the follower implies its marker. */
        void onData(long streamId, int epoch, long highWatermark, ByteBuf source, int index, int length);

        /**
         * The bytes from {@code position} of one batch of {@code batchBytes}, which continues the stream's last data
         * entry. The fragments of two batches are not interleaved.
         */
        void onFragment(long streamId, int batchBytes, int position, ByteBuf fragment);

        /**
         * The leader no longer has the data that the follower needs. The stream continues from the snapshot after its
         * last piece.
         */
        void onSnapshotPiece(long streamId, SnapshotPiece piece);

        /**
         * The next snapshot is at the high watermark: the follower keeps its data, and the offsets up to the snapshot
         * become an absent range of about {@code absentBytes}. The leader's log starts at {@code startOffset}.
         */
        void onSkip(long streamId, long absentBytes, long startOffset);

        void onLogStart(long streamId, long startOffset);

        /** Follows the data entry that has committed the head's last offset. */
        void onRemoteHead(long streamId, RemoteHead head);

        /** Is the first entry if the subscription's position is from before a forced election. */
        void onLogOutline(long streamId, LogOutline outline);

        /** Precedes the data entry that implies the marker. */
        void onEpochMarkerId(long streamId, long markerId);

        /** No replica has the next offsets, which are in the epoch of the last data entry. */
        void onLostRange(long streamId, LostRange lost);

        /**
         * The leader knows that tombstones below {@code purgeOffset} are removed. No replica has removed any at or
         * above the leader's {@code cleanOffset}.
         */
        void onCompactionOffsets(long streamId, long purgeOffset, long cleanOffset);

        /** {@code highWatermark} covers every commit before the leader received the follower's request. */
        void onConfirmation(long streamId, long highWatermark);

        /** Ends the stream. {@code epochEnd} ends the leader's highest epoch at or below the follower's last one. */
        void onDiverged(long streamId, LogPosition epochEnd);

        /** Ends the stream and names the connection on which to subscribe again. */
        void onStreamClosed(long streamId, ConnectionKind nextKind);
    }

    private LeaderMessages() {}

    public static void writeHeader(ByteBuf message, long sendTimeNanos) {
        message.writeLong(sendTimeNanos);
    }

    /** Returns the index at which the caller writes the batches, before it calls {@link #finishData}. */
    public static int startData(ByteBuf message, long streamId, int epoch, long highWatermark) {
        Fields.writeEntryHeader(message, DATA, streamId)
                .writeInt(epoch)
                .writeLong(highWatermark)
                .writeInt(0);
        return message.writerIndex();
    }

    public static void finishData(ByteBuf message, int batchesIndex) {
        message.setInt(batchesIndex - Integer.BYTES, message.writerIndex() - batchesIndex);
    }

    /** Consumes {@code length} bytes of {@code batch}, which starts at index 0. */
    public static void writeFragment(ByteBuf message, long streamId, ByteBuf batch, int length) {
        Fields.writeEntryHeader(message, FRAGMENT, streamId)
                .writeInt(batch.writerIndex())
                .writeInt(batch.readerIndex())
                .writeInt(length)
                .writeBytes(batch, length);
    }

    /** Returns the {@link FormatVersion} of the snapshot pieces on a connection with {@code protocolVersion}. */
    public static int getSnapshotFormat(int protocolVersion) {
        if (protocolVersion >= ProtocolVersions.SNAPSHOT_FORMAT_5) {
            return FormatVersion.FIFTH;
        }
        return protocolVersion >= ProtocolVersions.SNAPSHOT_FORMAT_4 ? FormatVersion.FOURTH : FormatVersion.THIRD;
    }

    /** {@code piece} must have the connection's {@linkplain #getSnapshotFormat format}. */
    public static void writeSnapshotPiece(ByteBuf message, long streamId, SnapshotPiece piece) {
        Fields.writeEntryHeader(message, SNAPSHOT_PIECE, streamId)
                .writeBoolean(piece.isFirst())
                .writeBoolean(piece.isLast());
        Fields.writePosition(message, piece.start());
        message.writeInt(piece.history().length).writeBytes(piece.history());
    }

    public static void writeSkip(ByteBuf message, long streamId, long absentBytes, long startOffset) {
        Fields.writeEntryHeader(message, SKIP, streamId).writeLong(absentBytes).writeLong(startOffset);
    }

    public static void writeLostRange(ByteBuf message, long streamId, LostRange lost) {
        lost.writeTo(Fields.writeEntryHeader(message, LOST_RANGE, streamId));
    }

    public static void writeLogStart(ByteBuf message, long streamId, long startOffset) {
        Fields.writeEntryHeader(message, LOG_START, streamId).writeLong(startOffset);
    }

    public static void writeRemoteHead(ByteBuf message, long streamId, RemoteHead head) {
        head.writeTo(Fields.writeEntryHeader(message, REMOTE_HEAD, streamId));
    }

    public static void writeEpochMarkerId(ByteBuf message, long streamId, long markerId) {
        Fields.writeEntryHeader(message, EPOCH_MARKER_ID, streamId).writeLong(markerId);
    }

    public static void writeLogOutline(ByteBuf message, long streamId, LogOutline outline) {
        ByteBuf content = outline.writeTo(Unpooled.buffer());
        Fields.writeEntryHeader(message, LOG_OUTLINE, streamId)
                .writeInt(content.readableBytes())
                .writeBytes(content);
    }

    public static void writeCompactionOffsets(ByteBuf message, long streamId, long purgeOffset, long cleanOffset) {
        Fields.writeEntryHeader(message, COMPACTION_OFFSETS, streamId)
                .writeLong(purgeOffset)
                .writeLong(cleanOffset);
    }

    public static void writeConfirmation(ByteBuf message, long streamId, long highWatermark) {
        Fields.writeEntryHeader(message, CONFIRMATION, streamId).writeLong(highWatermark);
    }

    public static void writeDiverged(ByteBuf message, long streamId, LogPosition epochEnd) {
        Fields.writePosition(Fields.writeEntryHeader(message, DIVERGED, streamId), epochEnd);
    }

    public static void writeStreamClosed(ByteBuf message, long streamId, ConnectionKind nextKind) {
        Fields.writeEntryHeader(message, CLOSED, streamId).writeBoolean(nextKind == ConnectionKind.LIVE);
    }

    public static void readMessage(ByteBuf message, int protocolVersion, Handler handler) {
        handler.onHeader(Fields.readLong(message));
        while (message.isReadable()) {
            byte type = message.readByte();
            long streamId = Fields.readLong(message);
            switch (type) {
                case DATA -> readData(message, streamId, handler);
                case FRAGMENT -> {
                    Fields.requireBytes(message, 2 * Integer.BYTES);
                    handler.onFragment(
                            streamId,
                            message.readInt(),
                            message.readInt(),
                            message.readSlice(Fields.readLength(message)));
                }
                case SNAPSHOT_PIECE ->
                    handler.onSnapshotPiece(streamId, readPiece(message, getSnapshotFormat(protocolVersion)));
                case SKIP -> handler.onSkip(streamId, Fields.readLong(message), Fields.readLong(message));
                case LOST_RANGE -> handler.onLostRange(streamId, LostRange.readFrom(message));
                case LOG_START -> handler.onLogStart(streamId, Fields.readLong(message));
                case REMOTE_HEAD -> handler.onRemoteHead(streamId, RemoteHead.readFrom(message));
                case EPOCH_MARKER_ID -> handler.onEpochMarkerId(streamId, Fields.readLong(message));
                case LOG_OUTLINE ->
                    handler.onLogOutline(streamId, LogOutline.readFrom(message.readSlice(Fields.readLength(message))));
                case COMPACTION_OFFSETS ->
                    handler.onCompactionOffsets(streamId, Fields.readLong(message), Fields.readLong(message));
                case AWAITED_RETRY -> Fields.skipBytes(message, AWAITED_RETRY_SIZE);
                case RETRY_REMOVED -> Fields.skipBytes(message, Long.BYTES);
                case RETRIES_CLEARED -> {}
                case LAST_RETRY -> Fields.skipBytes(message, LAST_RETRY_SIZE);
                case CONFIRMATION -> handler.onConfirmation(streamId, Fields.readLong(message));
                case DIVERGED -> handler.onDiverged(streamId, Fields.readPosition(message));
                case CLOSED -> {
                    Fields.requireBytes(message, Byte.BYTES);
                    handler.onStreamClosed(
                            streamId, message.readBoolean() ? ConnectionKind.LIVE : ConnectionKind.CATCH_UP);
                }
                default -> throw new MalformedDataException("Unknown leader entry type " + type);
            }
        }
    }

    private static void readData(ByteBuf message, long streamId, Handler handler) {
        Fields.requireBytes(message, Fields.POSITION_SIZE);
        int epoch = message.readInt();
        long highWatermark = message.readLong();
        int length = Fields.readLength(message);
        handler.onData(streamId, epoch, highWatermark, message, message.readerIndex(), length);
        message.skipBytes(length);
    }

    private static SnapshotPiece readPiece(ByteBuf message, int formatVersion) {
        Fields.requireBytes(message, 2 * Byte.BYTES);
        boolean isFirst = message.readBoolean();
        boolean isLast = message.readBoolean();
        LogPosition start = Fields.readPosition(message);
        byte[] history = new byte[Fields.readLength(message)];
        message.readBytes(history);
        return new SnapshotPiece(start, isFirst, isLast, formatVersion, history);
    }
}
