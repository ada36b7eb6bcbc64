package io.runflat.storage.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.storage.LostRange;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RemoteUpload;
import io.runflat.testkit.fuzz.FuzzTest;
import java.util.List;

/** The input is an object whose checksums are corrected. */
class RemoteObjectFuzzTest extends FuzzTest {
    private static final int MAX_DECODED_BYTES = 4 << 20;

    @Override
    protected List<byte[]> createSeeds() {
        RemoteFixture remote = new RemoteFixture(1);
        remote.appendBatches(60);
        remote.uploadBatches();
        RemoteUpload upload = remote.startUpload();
        upload.appendLostRange(new LostRange(new OffsetRange(remote.getEndOffset(), 1_000), 5, new byte[3]));
        remote.commitUpload(upload);
        return remote.listObjectKeys().stream()
                .map(name -> {
                    ObjectKey key = RemoteFixture.parseKey(name);
                    ByteBuf seed = Unpooled.buffer().writeLong(key.baseOffset()).writeLong(key.endOffset());
                    return ByteBufUtil.getBytes(
                            seed.writeBytes(remote.store.getObjects().get(name)));
                })
                .toList();
    }

    @Override
    protected void runInput(byte[] input) {
        ObjectKey parsed = ObjectKey.parseName(new String(input, UTF_8));
        assertThat(parsed == null || parsed.formatName().equals(new String(input, UTF_8)))
                .isTrue();
        if (input.length < 2 * Long.BYTES + Footer.HEADER_BYTES) {
            return;
        }
        ByteBuf buffer = Unpooled.directBuffer(input.length).writeBytes(input);
        long baseOffset = buffer.readLong();
        ObjectKey key = new ObjectKey(buffer.readLong(), 0, baseOffset, 0, 1);
        ByteBuf object = buffer.slice();
        int footerPosition = Math.clamp(object.getLong(Long.BYTES), 0, object.capacity());
        try {
            Footer footer = Footer.readFooter(key, object.slice().readerIndex(footerPosition));
            footer.chunks().stream()
                    .filter(chunk -> chunk.lost() == null && chunk.batchBytes() <= MAX_DECODED_BYTES)
                    .filter(chunk -> chunk.position() + chunk.storedBytes() <= object.capacity())
                    .forEach(chunk -> checkChunk(key, chunk, object));
        } catch (MalformedDataException _) {
            // A refusal is correct.
        } finally {
            buffer.release();
        }
    }

    private static void checkChunk(ObjectKey key, Footer.Chunk chunk, ByteBuf object) {
        int position = (int) chunk.position();
        int checksum = Footer.computeChecksum(key, object, position, chunk.storedBytes());
        Footer.Chunk corrected =
                new Footer.Chunk(chunk.range(), position, chunk.storedBytes(), chunk.batchBytes(), 0, checksum, null);
        ByteBuf batches = Unpooled.directBuffer(chunk.batchBytes(), chunk.batchBytes());
        try {
            ChunkDecoder.decodeChunk(key, corrected, object, position, batches);
            long offset = RecordBatches.getBaseOffset(batches, 0);
            assertThat(offset).isLessThanOrEqualTo(chunk.range().startOffset());
            for (int index = 0; index < batches.writerIndex(); index += RecordBatches.getSize(batches, index)) {
                assertThat(RecordBatches.isValid(batches, index, batches.writerIndex()))
                        .isTrue();
                assertThat(RecordBatches.getBaseOffset(batches, index)).isEqualTo(offset);
                offset = RecordBatches.getEndOffset(batches, index);
            }
            assertThat(offset).isEqualTo(chunk.range().endOffset());
        } finally {
            batches.release();
        }
    }
}
