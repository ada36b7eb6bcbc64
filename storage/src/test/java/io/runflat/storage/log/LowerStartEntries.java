package io.runflat.storage.log;

import io.netty.buffer.Unpooled;
import io.runflat.storage.LogOutline;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.wal.EntryHeader;

/** Writes the WAL entry with which release 0.3.0 lowered a log start. */
public final class LowerStartEntries {
    private static final long ABSENT_BYTES = 1_000;

    private LowerStartEntries() {}

    /** The open log must then be used only to sync. {@code onDurable} runs once the entry survives a power loss. */
    public static void writeEntry(PartitionLog log, LogOutline source, long retainedOffset, Runnable onDurable) {
        JournaledLog core = ((WalBackedLog) log).core;
        // A checkpoint may replace the entry.
        core.state.replayLowerStart(retainedOffset, ABSENT_BYTES, source);
        core.journal.logMutation(
                EntryHeader.Type.LOWER_START,
                source.writeTo(Unpooled.buffer().writeLong(retainedOffset).writeLong(ABSENT_BYTES)));
        core.shard.submitter.submitBarrier(onDurable);
    }
}
