package io.runflat.groups.log;

import io.netty.buffer.ByteBuf;
import io.runflat.common.codec.MessageCodec;
import io.runflat.coordinator.EntryBatches;

/** Converts between a stored entry and its batch, through {@link GroupEntryFormat} in both directions. */
final class LogEntryBatches {
    private static final MessageCodec<LogEntry> CODEC = MessageCodec.create(LogEntry.class);
    private static final GroupEntryFormat FORMAT = new GroupEntryFormat();

    private LogEntryBatches() {}

    static ByteBuf encodeBatch(LogEntry entry, long timestampMs) {
        return EntryBatches.encodeBatch(FORMAT.encodeEntry(FORMAT.decodeEntry(CODEC.encode(entry))), timestampMs);
    }

    static LogEntry decodeBatch(ByteBuf source, int index) {
        return CODEC.decode(FORMAT.encodeEntry(FORMAT.decodeEntry(EntryBatches.decodeBatch(source, index))));
    }
}
