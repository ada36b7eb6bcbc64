package io.runflat.storage.remote;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads one object by its key alone, without a head. Blocks, and is not thread-safe. */
public final class StoredObject {
    private static final int MAX_GET_BYTES = 4 << 20;

    /** {@code batches} is null if the chunk is damaged, or if {@code isLost} says that the uploader lacked it. */
    public record Chunk(OffsetRange range, @Nullable ByteBuf batches, boolean isLost) {}

    private final BucketReader bucket;
    private final String name;
    private final Footer footer;
    private ByteBuf window = Unpooled.EMPTY_BUFFER;
    private long windowPosition;

    private StoredObject(BucketReader bucket, String name, Footer footer) {
        this.bucket = bucket;
        this.name = name;
        this.footer = footer;
    }

    /** Returns null if the object is missing, or its header or footer is damaged. */
    public static @Nullable StoredObject openObject(BucketReader bucket, String dataPrefix, ObjectKey key)
            throws ObjectStoreException {
        String name = dataPrefix + key.formatName();
        try {
            ByteBuf header = readRange(bucket, name, 0, Footer.HEADER_BYTES);
            var entry = Footer.readHeader(key, header);
            ByteBuf stored = readRange(bucket, name, entry.footerPosition(), entry.footerBytes());
            return new StoredObject(bucket, name, Footer.readVerified(entry, stored));
        } catch (MalformedDataException _) {
            return null;
        }
    }

    /** The log start of the uploader. */
    public long getLogStartOffset() {
        return footer.summary().logStartOffset();
    }

    /** Returns the verified chunk that contains {@code offset}, on the heap. Reads the following ones ahead. */
    public Chunk readChunk(long offset) throws ObjectStoreException {
        Footer.Chunk chunk = footer.chunks().get(footer.findChunk(offset));
        if (chunk.lost() != null) {
            return new Chunk(chunk.range(), null, /* isLost= */ true);
        }
        try {
            if (chunk.position() < windowPosition
                    || chunk.position() + chunk.storedBytes() > windowPosition + window.writerIndex()) {
                Footer.Chunk last = footer.chunks().getLast();
                long remainingBytes = last.position() + last.storedBytes() - chunk.position();
                int length = (int) Math.min(remainingBytes, Math.max(MAX_GET_BYTES, chunk.storedBytes()));
                window = readRange(bucket, name, chunk.position(), length);
                windowPosition = chunk.position();
            }
            return new Chunk(chunk.range(), decodeChunk(chunk), /* isLost= */ false);
        } catch (MalformedDataException _) {
            return new Chunk(chunk.range(), null, /* isLost= */ false);
        }
    }

    private ByteBuf decodeChunk(Footer.Chunk chunk) {
        ByteBuf stored = ByteBufAllocator.DEFAULT.directBuffer(chunk.storedBytes());
        ByteBuf batches = ByteBufAllocator.DEFAULT.directBuffer(chunk.batchBytes());
        try {
            stored.writeBytes(window, (int) (chunk.position() - windowPosition), chunk.storedBytes());
            ChunkDecoder.decodeChunk(footer.key(), chunk, stored, 0, batches);
            return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batches));
        } finally {
            stored.release();
            batches.release();
        }
    }

    /** @throws MalformedDataException if the store has no such range */
    static ByteBuf readRange(BucketReader bucket, String name, long position, int length) throws ObjectStoreException {
        byte[] bytes = new byte[length];
        try {
            bucket.readRange(name, position, ByteBuffer.wrap(bytes));
        } catch (ObjectStoreException e) {
            checkFormat(!e.isDamage(), "Object %s is missing or truncated", name);
            throw e;
        }
        return Unpooled.wrappedBuffer(bytes);
    }
}
