package io.runflat.storage.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteUpload;
import io.runflat.storage.TestBatch;
import io.runflat.storage.segment.BlockBuilder;
import io.runflat.storage.segment.BlockHeader;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One partition in a simulated store, and the batches that its head should read. */
final class RemoteFixture {
    static final PartitionId PARTITION = new PartitionId(new TopicId(1, 2), 3);
    static final long STORE_ID = 7;

    final SimulationScheduler scheduler;
    final RandomGenerator random;
    final SimulatedObjectStore store;
    final SimulatedProcess process;
    final EventLoop loop;
    final List<TestBatch> batches = new ArrayList<>();
    final List<EpochMarker> markers = new ArrayList<>(List.of(new EpochMarker(0, 0, 100)));
    private final RemoteConfig config;
    RemoteStorage storage;
    RemoteLog log;
    RemoteHead head;
    long logStartOffset;
    private int notificationCount;

    RemoteFixture(long seed) {
        this(seed, RemoteConfig.SMALL);
    }

    RemoteFixture(long seed, RemoteConfig config) {
        this.config = config;
        scheduler = new SimulationScheduler(seed);
        random = scheduler.createRandom();
        store = new SimulatedObjectStore(scheduler);
        process = scheduler.createProcess("broker");
        loop = process.createLoop("shard");
        restartBroker();
        scheduler.runUntilComplete(storage.getClient().putMarker(StoreClient.formatIdentityKey(STORE_ID)));
    }

    /** Empties the caches. */
    void restartBroker() {
        if (log != null) {
            log.close();
        }
        storage = new RemoteStorage(
                store.createClient(process),
                config,
                process.createLoop("worker"),
                process.getAllocator(),
                process,
                random);
        storage.getClient().setCluster("test", 1, STORE_ID);
        log = storage.createShard(loop).openLog(PARTITION, () -> notificationCount++);
    }

    long getEndOffset() {
        return batches.isEmpty() ? 0 : batches.getLast().getEndOffset();
    }

    void startEpoch(int epoch) {
        markers.add(new EpochMarker(epoch, getEndOffset(), 100 + epoch));
    }

    /** Half of the batches are compressible. */
    void appendBatches(int count) {
        for (int index = 0; index < count; index++) {
            int sizeBytes = 8 * random.nextInt(10, 60) + (random.nextBoolean() ? 7 : 0);
            long timestampMs = 10L * batches.size() + random.nextInt(random.nextInt(20) == 0 ? 5_000 : 30);
            batches.add(new TestBatch(
                    markers.getLast().epoch(), getEndOffset(), random.nextInt(1, 4), sizeBytes, timestampMs, -1, -1));
        }
    }

    List<TestBatch> listBatches(long startOffset, long endOffset) {
        return batches.stream()
                .filter(batch -> batch.getEndOffset() > startOffset && batch.baseOffset() < endOffset)
                .toList();
    }

    RemoteUpload startUpload() {
        long baseOffset = Math.max(logStartOffset, head == null ? 0 : head.getEndOffset());
        return runUntilResult(
                callback -> log.startUpload(head, baseOffset, markers.getLast().epoch(), 1 << 30, callback));
    }

    /** Returns an upload with the next batches. A piece may be a compressed block that starts below them. */
    RemoteUpload fillUpload() {
        RemoteUpload upload = startUpload();
        long baseOffset = upload.getEndOffset();
        while (!upload.isFull() && upload.getEndOffset() < getEndOffset()) {
            long offset = upload.getEndOffset();
            List<TestBatch> piece =
                    listBatches(offset == baseOffset ? offset - 2 : offset, offset + random.nextInt(1, 9));
            OffsetRange range = new OffsetRange(
                    piece.getFirst().baseOffset(), piece.getLast().getEndOffset());
            upload.appendData(encodePiece(piece), range);
        }
        return upload;
    }

    private ByteBuf encodePiece(List<TestBatch> piece) {
        if (random.nextBoolean() && piece.getFirst().epoch() == piece.getLast().epoch()) {
            BlockBuilder builder = new BlockBuilder(16 << 10);
            piece.forEach(batch -> builder.addBatch(ByteBuffer.wrap(batch.toBytes()), 0, batch.sizeBytes()));
            BlockHeader block = builder.compressBatches();
            if (block != null) {
                return Unpooled.buffer().writeBytes(block.encodeHeader()).writeBytes(builder.getPayload());
            }
        }
        return Unpooled.wrappedBuffer(piece.stream().map(TestBatch::toBytes).toArray(byte[][]::new));
    }

    /** The commit time is the end offset. */
    RemoteUpload.Summary createSummary(RemoteUpload upload) {
        return new RemoteUpload.Summary(List.copyOf(markers), upload.getEndOffset(), logStartOffset);
    }

    void commitUpload(RemoteUpload upload) {
        head = runUntilResult(callback -> upload.commitUpload(createSummary(upload), callback));
    }

    void uploadBatches() {
        while (Math.max(logStartOffset, head == null ? 0 : head.getEndOffset()) < getEndOffset()) {
            commitUpload(fillUpload());
        }
    }

    /** Discards the batches from {@code batchIndex} on. */
    void rollBack(int batchIndex) {
        int nextEpoch = markers.getLast().epoch() + 1;
        batches.subList(batchIndex, batches.size()).clear();
        markers.removeIf(marker -> marker.offset() >= getEndOffset());
        head = head.truncateTo(getEndOffset(), markers.getLast());
        startEpoch(nextEpoch);
    }

    /** Deletes the objects that end at or below {@code offset}. */
    void advanceLogStart(long offset) {
        logStartOffset = offset;
        listObjectKeys().stream()
                .filter(key -> parseKey(key).endOffset() <= offset)
                .forEach(store.getObjects()::remove);
    }

    List<String> listObjectKeys() {
        return store.getObjects().keySet().stream()
                .filter(key -> key.contains("/data/"))
                .toList();
    }

    static ObjectKey parseKey(String key) {
        return ObjectKey.parseName(key.substring(key.lastIndexOf('/') + 1));
    }

    record ReadResult(ReadStatus status, long nextOffset) {}

    /** Reads until the head's end or a status other than OK, and compares each byte with {@link #batches}. */
    ReadResult readBatches(long startOffset, int maxBytes) {
        long[] nextOffset = {startOffset};
        while (nextOffset[0] < head.getEndOffset()) {
            ReadStatus status = log.read(
                    head, nextOffset[0], Long.MAX_VALUE, maxBytes, true, (source, index, length, endOffset) -> {
                        assertThat(ByteBufUtil.getBytes(source, index, length))
                                .isEqualTo(encodeRange(nextOffset[0], endOffset));
                        nextOffset[0] = endOffset;
                    });
            if (status == ReadStatus.PENDING) {
                int previousCount = notificationCount;
                scheduler.runUntil(() -> notificationCount > previousCount, 60_000);
            } else if (status != ReadStatus.OK) {
                return new ReadResult(status, nextOffset[0]);
            }
        }
        return new ReadResult(ReadStatus.OK, nextOffset[0]);
    }

    byte[] encodeRange(long startOffset, long endOffset) {
        ByteBuf output = Unpooled.buffer();
        listBatches(startOffset, endOffset).forEach(batch -> output.writeBytes(batch.toBytes()));
        return ByteBufUtil.getBytes(output);
    }

    <T> T runUntilResult(Consumer<Consumer<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        operation.accept(result::complete);
        assertThat(result).as("a callback that has run inline").isNotDone();
        scheduler.runUntil(result::isDone, 600_000);
        return result.join();
    }

    /** An unread chunk stays until its log is closed or its memory is needed. */
    void assertMemoryIsReleased() {
        scheduler.runForMs(15_000);
        log.close();
        assertThat(storage.getReadMemoryBytes()).isZero();
        assertThat(storage.getUploadMemoryBytes()).isZero();
        assertThat(storage.readingLogCount).hasValue(0);
        assertThat(process.getAllocatedBytes()).isZero();
    }
}
