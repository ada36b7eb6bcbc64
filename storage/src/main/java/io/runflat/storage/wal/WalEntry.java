package io.runflat.storage.wal;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An entry on its way to the WAL. Its payload is a range of a buffer, which is copied only into the frame. */
public abstract class WalEntry {
    final EntryHeader header;
    final ByteBuffer payload;
    final int payloadIndex;

    /** Not null if a segment may refer to the batches of the payload. */
    protected final @Nullable BatchLocation location;

    int payloadBytes;

    /** Null while the entry is open. */
    WalSubmitter.@Nullable HandOff handOff;

    protected WalEntry(
            EntryHeader header,
            ByteBuffer payload,
            int payloadIndex,
            int payloadBytes,
            @Nullable BatchLocation location) {
        this.location = location;
        this.header = header;
        this.payload = payload;
        this.payloadIndex = payloadIndex;
        this.payloadBytes = payloadBytes;
    }

    final int getSizeBytes() {
        return EntryHeader.SIZE + payloadBytes;
    }

    /** Runs on the shard's loop, in the order of {@link WalQueue}. */
    protected abstract void onDurable();
}
