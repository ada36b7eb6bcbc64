package io.runflat.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reassembles entries from the payloads of consecutive frames. */
public final class EntryDecoder {
    /** Receives complete entries. The payload is valid only during the call. */
    @FunctionalInterface
    public interface EntryHandler {
        void handleEntry(EntryHeader header, ByteBuf payload, int formatVersion) throws IOException;
    }

    private record PartialEntry(EntryHeader header, ByteBuf payload, int payloadBytes) {}

    private final EntryHandler handler;
    private @Nullable PartialEntry partialEntry;

    EntryDecoder(EntryHandler handler) {
        this.handler = handler;
    }

    void decodePayload(ByteBuffer input, int continuationBytes, int formatVersion) throws IOException {
        ByteBuffer continuation = takeBytes(input, continuationBytes);
        PartialEntry partial = partialEntry;
        // Without a partial entry, the continuation belongs to an entry that the checkpoint covers.
        if (partial != null && continuationBytes == 0) {
            CodeProbes.recordHit("storage.incomplete_entry_dropped");
            partialEntry = null;
        } else if (partial != null
                && partial.payload().writeBytes(continuation).readableBytes() == partial.payloadBytes()) {
            partialEntry = null;
            handler.handleEntry(partial.header(), partial.payload(), formatVersion);
        }
        while (input.hasRemaining()) {
            EntryHeader header = EntryHeader.decodeHeader(input);
            int payloadBytes = input.getInt();
            if (payloadBytes <= input.remaining()) {
                handler.handleEntry(header, Unpooled.wrappedBuffer(takeBytes(input, payloadBytes)), formatVersion);
            } else {
                // Grows with the frames that follow, not with the declared size.
                ByteBuf payload = Unpooled.buffer(input.remaining(), payloadBytes);
                partialEntry = new PartialEntry(header, payload.writeBytes(input), payloadBytes);
            }
        }
    }

    private static ByteBuffer takeBytes(ByteBuffer input, int length) {
        ByteBuffer slice = input.slice(input.position(), length);
        input.position(input.position() + length);
        return slice;
    }
}
