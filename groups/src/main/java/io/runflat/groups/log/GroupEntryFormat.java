package io.runflat.groups.log;

import io.runflat.common.codec.MessageCodec;
import io.runflat.coordinator.Entry;
import io.runflat.coordinator.EntryFormat;
import io.runflat.groups.log.LogEntry.GroupChange;

/** Stores each entry as a {@link LogEntry}. */
public final class GroupEntryFormat implements EntryFormat<GroupChange> {
    private static final MessageCodec<LogEntry> ENTRY_CODEC = MessageCodec.create(LogEntry.class);
    private static final MessageCodec<GroupChange> CHANGE_CODEC = MessageCodec.create(GroupChange.class);

    @Override
    public byte[] encodeEntry(Entry<GroupChange> entry) {
        return ENTRY_CODEC.encode(
                switch (entry) {
                    case Entry.Change<GroupChange>(var epoch, var change) -> new LogEntry.Change(epoch, change);
                    case Entry.SnapshotChunk<GroupChange>(var offset, var index, var last, var changes) ->
                        new LogEntry.SnapshotChunk(offset, index, last, changes);
                    case Entry.Empty<GroupChange> _ -> new LogEntry.ReadBarrier();
                });
    }

    @Override
    public Entry<GroupChange> decodeEntry(byte[] value) {
        return switch (ENTRY_CODEC.decode(value)) {
            case LogEntry.Change(var epoch, var change) -> new Entry.Change<>(epoch, change);
            case LogEntry.SnapshotChunk(var offset, var index, var last, var changes) ->
                new Entry.SnapshotChunk<>(offset, index, last, changes);
            case LogEntry.ReadBarrier _ -> new Entry.Empty<>();
        };
    }

    @Override
    public int computeSize(GroupChange change) {
        return CHANGE_CODEC.encode(change).length;
    }
}
