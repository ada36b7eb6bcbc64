package io.runflat.storage.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.BatchSink;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.LostRange;
import io.runflat.storage.ManifestEntry;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteLogStore;
import io.runflat.storage.RemoteUpload;
import io.runflat.storage.TestBatch;
import io.runflat.storage.TimestampQuery;
import io.runflat.storage.remote.RemoteFixture.ReadResult;
import io.runflat.testkit.store.SimulatedObjectStore.Condition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteLogTest {
    private final RemoteFixture remote = new RemoteFixture(1);

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesTheLogThroughRollbacksDeletionsAndStoreFaults(long seed) {
        RemoteFixture fixture = new RemoteFixture(seed);
        RandomGenerator random = fixture.random;
        for (int step = 0; step < 30; step++) {
            fixture.appendBatches(random.nextInt(1, 60));
            fixture.store.setCondition(random.nextInt(3) == 0 ? Condition.FLAKY : Condition.HEALTHY);
            fixture.uploadBatches();
            long offset = random.nextLong(fixture.logStartOffset, fixture.getEndOffset());
            assertThat(fixture.readBatches(offset, 4_000).status()).isIn(ReadStatus.OK, ReadStatus.FAILED);
            fixture.store.setCondition(Condition.HEALTHY);
            fixture.scheduler.runForMs(2_500);
            int batchIndex = fixture.batches.indexOf(
                    fixture.listBatches(offset, offset + 1).getFirst());
            switch (random.nextInt(6)) {
                case 0 -> fixture.rollBack(batchIndex + 1);
                case 1 -> fixture.advanceLogStart((fixture.logStartOffset + offset) / 2);
                case 2 -> fixture.startEpoch(fixture.markers.getLast().epoch() + 1);
                case 3 -> fixture.restartBroker();
                default -> {}
            }
            checkQueries(fixture, random.nextLong(fixture.logStartOffset, fixture.getEndOffset()));
        }
        fixture.assertMemoryIsReleased();
    }

    private static void checkQueries(RemoteFixture fixture, long offset) {
        long endOffset = fixture.getEndOffset();
        assertThat(fixture.readBatches(offset, fixture.random.nextInt(3_000)))
                .isEqualTo(new ReadResult(ReadStatus.OK, endOffset));

        RangeData.Records records = (RangeData.Records) fixture.<RangeData>runUntilResult(
                callback -> fixture.log.readRange(fixture.head, offset, endOffset, callback));
        assertThat(records.range().containsOffset(offset)).isTrue();
        assertThat(ByteBufUtil.getBytes(records.data()))
                .isEqualTo(fixture.encodeRange(offset, records.range().endOffset()));

        List<TestBatch> batches = fixture.listBatches(offset, endOffset);
        long maxTimestampMs =
                batches.stream().mapToLong(TestBatch::timestampMs).max().orElseThrow();
        long timestampMs = fixture.random.nextLong(maxTimestampMs + 100);
        checkLookup(fixture, new TimestampQuery.AtLeast(timestampMs, offset), batches, timestampMs);
        checkLookup(fixture, new TimestampQuery.Maximum(offset), batches, maxTimestampMs);

        long expiredOffset = fixture.<Long>runUntilResult(callback -> fixture.log.findExpiredOffset(
                fixture.head, fixture.logStartOffset, entry -> entry.commitTimeMs() <= offset, callback::accept));
        assertThat(expiredOffset).isBetween(fixture.logStartOffset, offset);
    }

    private static void checkLookup(
            RemoteFixture fixture, TimestampQuery query, List<TestBatch> batches, long timestampMs) {
        BatchLookup result = fixture.runUntilResult(callback -> fixture.log.findBatch(fixture.head, query, callback));
        TestBatch expected = batches.stream()
                .filter(batch -> batch.timestampMs() >= timestampMs)
                .findFirst()
                .orElse(null);
        if (expected == null) {
            assertThat(result).isInstanceOf(BatchLookup.NotFound.class);
        } else {
            assertThat(((BatchLookup.Found) result).batch()).isEqualTo(expected.toBytes());
        }
    }

    private List<String> uploadBatches(int count) {
        remote.appendBatches(count);
        remote.uploadBatches();
        remote.restartBroker();
        return remote.listObjectKeys();
    }

    @ParameterizedTest
    @ValueSource(strings = {"flip", "flip-footer", "truncate", "swap", "remove"})
    void neitherServesNorSkipsADamagedObject(String damage) {
        List<String> keys = uploadBatches(200);
        Map<String, byte[]> objects = remote.store.getObjects();
        String key = keys.get(3);
        byte[] original = objects.get(key);
        byte[] damaged = original.clone();
        switch (damage) {
            case "flip" -> damaged[damaged.length / 2] ^= 1;
            case "flip-footer" -> damaged[damaged.length - 9] ^= 1;
            case "truncate" -> damaged = Arrays.copyOf(damaged, damaged.length - 1);
            case "swap" -> damaged = objects.get(keys.get(4));
            default -> damaged = null;
        }
        objects.put(key, damaged);
        objects.remove(key, null);

        ReadResult result = remote.readBatches(0, 1_000);
        ObjectKey parsed = RemoteFixture.parseKey(key);
        assertThat(result.status()).isEqualTo(ReadStatus.FAILED);
        assertThat(result.nextOffset()).isBetween(parsed.baseOffset(), parsed.endOffset() - 1);
        assertThat(remote.storage.getClient().getDamageCount()).isPositive();
        assertThat(remote.readBatches(parsed.endOffset(), 1_000).status()).isEqualTo(ReadStatus.OK);

        objects.put(key, original);
        remote.scheduler.runForMs(1_000);
        assertThat(remote.readBatches(0, 1_000).status()).isEqualTo(ReadStatus.OK);
        remote.assertMemoryIsReleased();
    }

    @Test
    void missingObjectHidesNoOtherUnlessItIsTheNewest() {
        List<String> keys = uploadBatches(500);
        assertThat(keys).hasSizeGreaterThan(27);
        for (String key : keys.subList(0, keys.size() - 1)) {
            byte[] object = remote.store.getObjects().remove(key);
            remote.restartBroker();
            ObjectKey missing = RemoteFixture.parseKey(key);
            assertThat(remote.readBatches(0, 10_000))
                    .isEqualTo(new ReadResult(ReadStatus.FAILED, missing.baseOffset()));
            assertThat(remote.readBatches(missing.endOffset(), 10_000).status()).isEqualTo(ReadStatus.OK);
            remote.store.getObjects().put(key, object);
        }
    }

    @Test
    void continuesUploadsAfterAMissingHeadObject() {
        String key = uploadBatches(100).getLast();
        byte[] object = remote.store.getObjects().remove(key);
        long endOffset = remote.getEndOffset();
        uploadBatches(200);
        assertThat(remote.readBatches(endOffset, 1_000).status()).isEqualTo(ReadStatus.OK);
        remote.store.getObjects().put(key, object);
        assertThat(remote.readBatches(0, 1_000).status()).isEqualTo(ReadStatus.OK);
    }

    @Test
    void continuesUploadsAfterAnUnreadableHeadObjectAndReportsIt() {
        List<String> archivedKeys = uploadBatches(20);
        remote.store.rejectReads(archivedKeys::contains);
        remote.restartBroker();

        remote.appendBatches(20);
        remote.uploadBatches();

        assertThat(remote.head.getEndOffset()).isEqualTo(remote.getEndOffset());
        assertThat(remote.storage.getClient().getDamageCount()).isPositive();
        assertThat(remote.storage.getClient().isAvailable()).isTrue();
    }

    @Test
    void rejectionOfAllReadsIsAnOutageAndNoDamage() {
        uploadBatches(20);
        remote.store.rejectReads(_ -> true);
        remote.restartBroker();
        StoreClient client = remote.storage.getClient();

        assertThat(remote.startUpload().isFull()).isTrue();

        assertThat(client.getDamageCount()).isZero();
        assertThat(client.needsProbe()).isTrue();
        remote.scheduler.runUntilComplete(client.probeStore().handle((_, _) -> true));
        assertThat(client.isAvailable()).isFalse();
    }

    @Test
    void uploadHoldsNoMemoryWhileItsTruncatedHeadIsMissing() {
        List<String> keys = uploadBatches(20);
        remote.rollBack(19);
        keys.forEach(remote.store.getObjects()::remove);
        remote.restartBroker();

        RemoteUpload upload = remote.startUpload();

        assertThat(upload.isFull()).isTrue();
        assertThat(remote.storage.getUploadMemoryBytes()).isZero();
    }

    @Test
    void uploadsNothingToAStoreWithoutTheClustersIdentity() {
        remote.store.getObjects().clear();
        remote.appendBatches(3);
        RemoteUpload upload = remote.fillUpload();
        upload.commitUpload(remote.createSummary(upload), head -> remote.head = head);
        remote.scheduler.runForMs(30_000);
        assertThat(remote.head).isNull();
        assertThat(remote.store.getObjects()).isEmpty();
        assertThat(remote.storage.getClient().isAvailable()).isFalse();
        upload.abortUpload();
        remote.assertMemoryIsReleased();
    }

    @Test
    void abortAtAnyTimeReleasesTheUpload() {
        uploadBatches(20);
        remote.appendBatches(20);
        remote.fillUpload().abortUpload();
        for (int delayMs = 0; delayMs < 120; delayMs += 3) {
            RemoteUpload upload = remote.fillUpload();
            boolean[] isAborted = {false};
            upload.commitUpload(
                    remote.createSummary(upload), _ -> assertThat(isAborted[0]).isFalse());
            remote.scheduler.runForMs(delayMs);
            upload.abortUpload();
            isAborted[0] = true;
        }
        remote.assertMemoryIsReleased();
    }

    @Test
    void reportsALostRangeAndSplitsGapBatches() {
        ByteBuf gap = Unpooled.buffer();
        RecordBatches.writeEmptyBatch(gap, 0, 0, 10);
        RemoteUpload upload = remote.startUpload();
        upload.appendData(gap, new OffsetRange(0, 10));
        upload.appendLostRange(new LostRange(new OffsetRange(10, 20), 500, new byte[] {1}));
        remote.commitUpload(upload);
        remote.restartBroker();

        List<OffsetRange> ranges = new ArrayList<>();
        BatchSink sink = (source, index, _, endOffset) ->
                ranges.add(new OffsetRange(RecordBatches.getBaseOffset(source, index), endOffset));
        remote.scheduler.runUntil(() -> remote.log.read(remote.head, 3, 7, 100, true, sink) == ReadStatus.OK, 1_000);
        assertThat(ranges).containsExactly(new OffsetRange(3, 7));
        assertThat(remote.readBatches(12, 100).status()).isEqualTo(ReadStatus.LOST);
        assertThat(remote.log.findLostRange(remote.head, 12).range()).isEqualTo(new OffsetRange(10, 20));
        assertThat(findBatch(500)).isInstanceOf(BatchLookup.Failed.class);
        assertThat(findBatch(501)).isInstanceOf(BatchLookup.NotFound.class);
    }

    private BatchLookup findBatch(long timestampMs) {
        return remote.runUntilResult(
                callback -> remote.log.findBatch(remote.head, new TimestampQuery.AtLeast(timestampMs, 0), callback));
    }

    @Test
    void needsFewRequestsForSeeksLookupsAndRetention() {
        List<String> keys = uploadBatches(2_000);
        assertThat(keys.size()).isBetween(82, 243);
        long initialCount = remote.store.getReadCount();
        assertThat(findBatch(Long.MAX_VALUE)).isInstanceOf(BatchLookup.NotFound.class);
        assertThat(remote.store.getReadCount()).isEqualTo(initialCount);

        // The head's footer, one for each of five levels, and the chunk.
        assertThat(findBatch(0)).isInstanceOf(BatchLookup.Found.class);
        assertThat(remote.store.getReadCount() - initialCount).isLessThanOrEqualTo(7);

        long offset = RemoteFixture.parseKey(keys.get(40)).endOffset();
        long retainedBytes = remote.encodeRange(offset, Long.MAX_VALUE).length;
        Predicate<ManifestEntry> isExpired =
                entry -> remote.head.entry().totalBytes() - entry.totalBytes() >= retainedBytes;
        assertThat(remote.<Long>runUntilResult(
                        callback -> remote.log.findExpiredOffset(remote.head, 0, isExpired, callback::accept)))
                .isEqualTo(offset);
        remote.readBatches(0, 10_000);
        remote.scheduler.runForMs(1_000);
        initialCount = remote.store.getReadCount();
        assertThat(remote.<Long>runUntilResult(
                        callback -> remote.log.findExpiredOffset(remote.head, offset, isExpired, callback::accept)))
                .isEqualTo(offset);
        assertThat(remote.store.getReadCount()).isEqualTo(initialCount);
    }

    @Test
    void overlapsTheRequestsOfASequentialReader() {
        uploadBatches(2_000);
        long startMs = remote.scheduler.getNowMs();
        long initialCount = remote.store.getReadCount();
        assertThat(remote.readBatches(0, 1_000).status()).isEqualTo(ReadStatus.OK);
        long serialDurationMs = 15 * (remote.store.getReadCount() - initialCount);
        assertThat(remote.scheduler.getNowMs() - startMs).isLessThan(serialDurationMs / 2);
    }

    @Test
    void idleChunksStayUntilAnotherReaderNeedsTheirMemory() {
        uploadBatches(2_000);
        long startMs = remote.scheduler.getNowMs();
        remote.readBatches(0, 1_000);
        long undisturbedMs = remote.scheduler.getNowMs() - startMs;
        RemoteLogStore shard = remote.storage.createShard(remote.loop);
        BatchSink sink = (_, _, _, _) -> {};
        List<RemoteLog> idleLogs = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            idleLogs.add(shard.openLog(RemoteFixture.PARTITION, () -> {}));
            assertThat(idleLogs.getLast().read(remote.head, 0, 10, 1, true, sink))
                    .isEqualTo(ReadStatus.PENDING);
            remote.scheduler.runForMs(11_000);
        }
        assertThat(remote.storage.getReadMemoryBytes()).isGreaterThan(RemoteConfig.SMALL.readMemoryBytes() * 3 / 4);
        assertThat(remote.storage.readingLogCount).hasValue(0);

        startMs = remote.scheduler.getNowMs();
        assertThat(remote.readBatches(0, 1_000).status()).isEqualTo(ReadStatus.OK);

        assertThat(remote.scheduler.getNowMs() - startMs).isLessThan(undisturbedMs * 3 / 2);
        assertThat(idleLogs.getLast().read(remote.head, 0, 10, 1, true, sink)).isEqualTo(ReadStatus.OK);
        assertThat(idleLogs.getFirst().read(remote.head, 0, 10, 1, true, sink)).isEqualTo(ReadStatus.PENDING);
        idleLogs.forEach(RemoteLog::close);
        remote.assertMemoryIsReleased();
    }

    @Test
    void servesManyReadersWithinItsMemory() {
        uploadBatches(300);
        RemoteLogStore shard = remote.storage.createShard(remote.loop);
        long[] offsets = new long[300];
        RemoteLog[] logs = new RemoteLog[offsets.length];
        IntConsumer read = reader -> {
            while (offsets[reader] < remote.getEndOffset()
                    && logs[reader].read(
                                    remote.head,
                                    offsets[reader],
                                    Long.MAX_VALUE,
                                    2_000,
                                    true,
                                    (_, _, _, endOffset) -> offsets[reader] = endOffset)
                            == ReadStatus.OK) {
                assertThat(remote.storage.getReadMemoryBytes())
                        .isLessThanOrEqualTo(RemoteConfig.SMALL.readMemoryBytes());
            }
        };
        Arrays.setAll(logs, reader -> shard.openLog(RemoteFixture.PARTITION, () -> read.accept(reader)));
        IntStream.range(0, offsets.length).forEach(read);
        remote.scheduler.runUntil(
                () -> {
                    assertThat(remote.process.getAllocatedBytes())
                            .isLessThanOrEqualTo(RemoteConfig.SMALL.readMemoryBytes());
                    return Arrays.stream(offsets).allMatch(offset -> offset == remote.getEndOffset());
                },
                120_000);
        remote.assertMemoryIsReleased();
    }
}
