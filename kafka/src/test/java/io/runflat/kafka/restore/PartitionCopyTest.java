package io.runflat.kafka.restore;

import static io.runflat.kafka.restore.TestBucket.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.kafka.restore.RestoreReport.MissingRange;
import io.runflat.kafka.restore.RestoreReport.Reason;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.replication.catalog.GroupCatalog;
import io.runflat.replication.catalog.ReplicaCatalog;
import io.runflat.replication.catalog.TopicCatalog;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.remote.VersionedObjects;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A record's value is 1,000 times its leader epoch plus its offset. */
class PartitionCopyTest {
    private static final long NO_PRODUCER = -1;

    private TestBucket bucket = new TestBucket(1);
    private final List<String> problems = new ArrayList<>();
    private final List<Long> values = new ArrayList<>();
    private final List<MemoryRecords> sentBatches = new ArrayList<>();
    private DeletedPrefixes deleted = DeletedPrefixes.EMPTY;
    private int leaderEpoch = 9;

    static LongStream listSeeds() {
        return LongStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void copiesOnlyCommittedRecordsAndReportsEachOneThatItOmits(long seed) throws IOException {
        bucket = new TestBucket(seed);
        RandomGenerator random = bucket.scheduler.createRandom();
        TreeSet<Long> committed = new TreeSet<>();
        List<ByteBuf> log = createRandomLog(random, committed);
        long endOffset = RecordBatches.getEndOffset(log.getLast(), 0);
        boolean hasDamage = random.nextBoolean();
        for (int index = 0; index < log.size(); ) {
            int endIndex = Math.min(log.size(), index + random.nextInt(1, 40));
            String key = bucket.uploadBatches(log.subList(index, endIndex), 0, 0);
            if (hasDamage && random.nextInt(3) == 0) {
                damageObject(random, key);
            }
            // Another leader's object can overlap it.
            index = random.nextInt(4) == 0 ? random.nextInt(index, endIndex) + 1 : endIndex;
        }
        long startOffset = random.nextLong(40);
        deleted = deleted.withPrefix(new LogPosition(0, startOffset));
        storeReplica(0, new LogPosition(0, endOffset));
        List<Long> positions = random.longs(10, 0, endOffset + 10).boxed().toList();

        PartitionCopy copy = copyPartition(
                positions.stream().map(offset -> createOffset(0, offset)).toList());

        assertThat(values).isSorted().doesNotHaveDuplicates().isSubsetOf(committed.tailSet(startOffset));
        assertThat(committed.tailSet(startOffset))
                .allMatch(offset -> values.contains(offset)
                        || copy.getMissingRanges().stream()
                                .anyMatch(range -> range.startOffset() <= offset && offset < range.endOffset()));
        if (!hasDamage) {
            assertThat(values).containsExactlyElementsOf(committed.tailSet(startOffset));
        }
        for (long position : positions) {
            assertThat(copy.translateOffset(createOffset(0, position)))
                    .isEqualTo(
                            values.stream().filter(offset -> offset < position).count());
        }
    }

    private static List<ByteBuf> createRandomLog(RandomGenerator random, Set<Long> committed) {
        List<ByteBuf> log = new ArrayList<>();
        Map<Long, List<Long>> openOffsets = new HashMap<>();
        for (long offset = 0; offset < 400; offset = RecordBatches.getEndOffset(log.getLast(), 0)) {
            long producerId = random.nextLong(NO_PRODUCER, 3);
            if (producerId != NO_PRODUCER && random.nextInt(3) == 0) {
                boolean isCommit = random.nextBoolean();
                List<Long> decided = openOffsets.remove(producerId);
                log.add(createMarker(
                        offset, producerId, isCommit, decided == null ? ControlBatches.NO_OFFSET : decided.getFirst()));
                committed.addAll(isCommit && decided != null ? decided : List.of());
            } else {
                long endOffset = offset + random.nextInt(1, 5);
                log.add(createBatch(0, offset, endOffset, producerId));
                (producerId == NO_PRODUCER
                                ? committed
                                : openOffsets.computeIfAbsent(producerId, _ -> new ArrayList<>()))
                        .addAll(listRange(offset, endOffset));
            }
        }
        return log;
    }

    private void damageObject(RandomGenerator random, String key) {
        byte[] object = bucket.objects.get(key);
        switch (random.nextInt(6)) {
            case 0 -> bucket.objects.remove(key);
            case 1 -> bucket.objects.put(key, Arrays.copyOf(object, random.nextInt(object.length)));
            case 2 -> bucket.objects.put(key, bucket.objects.firstEntry().getValue());
            case 3 -> object[random.nextInt(24)] ^= (byte) (1 << random.nextInt(8));
            default -> object[random.nextInt(object.length)] ^= (byte) (1 << random.nextInt(8));
        }
    }

    @Test
    void laterCommitDoesNotDecideATransactionWhoseAbortIsMissing() throws IOException {
        bucket.uploadBatches(List.of(createBatch(0, 0, 2, 5), createBatch(0, 2, 3, NO_PRODUCER)), 0, 0);
        bucket.uploadBatches(
                List.of(createBatch(0, 4, 6, 5), createMarker(6, 5, true, 4), createBatch(0, 7, 8, 5)), 0, 0);
        bucket.uploadLostRange(new OffsetRange(8, 10));
        storeReplica(0, new LogPosition(0, 12));

        assertThat(copyPartition(List.of()).getMissingRanges())
                .containsExactly(
                        createRange(0, 2, Reason.UNDECIDED),
                        createRange(3, 4, Reason.NO_OBJECT),
                        createRange(7, 8, Reason.UNDECIDED),
                        createRange(8, 10, Reason.LOST),
                        createRange(10, 12, Reason.NOT_UPLOADED));
        assertThat(values).containsExactly(2L, 4L, 5L);
    }

    /** Producer 5 later aborts, and producer 6 has no later control batch. Only the last transaction is undecided. */
    @Test
    void restoresTheTransactionsWhoseCommitBatchesCompactionHasRemoved() throws IOException {
        ByteBuf gap = Unpooled.buffer();
        RecordBatches.writeEmptyBatch(gap, 0, 4, 2);
        bucket.uploadBatches(
                List.of(
                        createBatch(0, 0, 2, 5),
                        createBatch(0, 2, 4, 6),
                        gap,
                        createBatch(0, 6, 8, 5),
                        createMarker(8, 5, false, 6),
                        createBatch(0, 9, 10, 5)),
                0,
                0);

        assertThat(copyPartition(List.of()).getMissingRanges()).containsExactly(createRange(9, 10, Reason.UNDECIDED));
        assertThat(values).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void keepsTheBytesOfAHeaderKeyAndAMissingTimestamp() throws IOException {
        Header[] headers = {new RecordHeader("?", null)};
        ByteBuf batch = Unpooled.wrappedBuffer(
                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(-1, null, new byte[Long.BYTES], headers))
                        .buffer());
        batch.setByte(batch.writerIndex() - 2, 0xF6);
        RecordBatches.setPosition(batch, 0, 0, 0);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, -1);
        bucket.uploadBatches(List.of(batch), 0, 0);

        copyPartition(List.of());

        ByteBuf sent = Unpooled.wrappedBuffer(sentBatches.getFirst().buffer());
        assertThat(RecordBatches.getBaseTimestamp(sent, 0)).isEqualTo(-1);
        assertThat(sent.skipBytes(RecordBatches.HEADER_SIZE)).isEqualTo(batch.skipBytes(RecordBatches.HEADER_SIZE));
    }

    @Test
    void keepsATimestampBefore1970() throws IOException {
        ByteBuf batch = createBatch(0, 0, 1, NO_PRODUCER);
        RecordBatches.setLogAppendTime(batch, 0, -86_400_000);
        bucket.uploadBatches(List.of(batch), 0, 0);

        copyPartition(List.of());

        assertThat(sentBatches.getFirst().records())
                .extracting(Record::timestamp)
                .containsExactly(-86_400_000L);
    }

    @Test
    void unreadableObjectIsReportedAndDoesNotEndTheRestore() throws IOException {
        bucket.rejectedKey = bucket.uploadBatches(List.of(createBatch(0, 0, 2, NO_PRODUCER)), 0, 0);
        bucket.uploadBatches(List.of(createBatch(0, 2, 4, NO_PRODUCER)), 0, 0);

        assertThat(copyPartition(List.of()).getMissingRanges()).containsExactly(createRange(0, 2, Reason.DAMAGED));
        assertThat(values).containsExactly(2L, 3L);
    }

    @Test
    void objectThatIsRejectedOnceIsRestored() throws IOException {
        bucket.rejectedKey = bucket.uploadBatches(List.of(createBatch(0, 0, 2, NO_PRODUCER)), 0, 0);
        bucket.remainingRejectionCount = 1;
        bucket.uploadBatches(List.of(createBatch(0, 2, 4, NO_PRODUCER)), 0, 0);

        assertThat(copyPartition(List.of()).getMissingRanges()).isEmpty();
        assertThat(values).isEqualTo(listRange(0, 4));
    }

    @Test
    void lostTopicGetsAnotherNameIfItsNameIsInUse() throws IOException {
        List<TopicCatalog.Topic> topics = Stream.of(new TopicId(1, 1), new TopicId(2, 2))
                .map(id -> new TopicCatalog.Topic(id, "topic", 1, 3, Map.of(), List.of(), null))
                .toList();
        bucket.storeVersion(TopicCatalog.PREFIX, 1, TopicCatalog.CODEC.encode(new TopicCatalog(0, topics)));

        assertThat(SourceCluster.openCluster(bucket, null, problems::add).selectTopics(Set.of("topic")))
                .extracting(TopicCatalog.Topic::name)
                .containsExactly("topic", "lost-" + new TopicId(2, 2));
        assertThat(problems).hasSize(1);
    }

    @Test
    void objectOfAnotherLeaderReplacesADamagedOne() throws IOException {
        List<ByteBuf> log = List.of(createBatch(0, 0, 5, NO_PRODUCER), createBatch(0, 5, 9, NO_PRODUCER));
        bucket.uploadBatches(log.subList(0, 1), 0, 0);
        bucket.objects.get(bucket.uploadBatches(log, 1, 0))[30] ^= 1;

        assertThat(copyPartition(List.of()).getMissingRanges()).containsExactly(createRange(5, 9, Reason.DAMAGED));
        assertThat(values).isEqualTo(listRange(0, 5));
    }

    /** Epoch 3 continues epoch 0 from offset 4, and epoch 5 continues epoch 3 from offset 6. */
    @Test
    void omitsTheHistoriesThatForcedElectionsHaveDiscarded() throws IOException {
        bucket.uploadBatches(
                List.of(
                        createBatch(0, 0, 4, NO_PRODUCER),
                        createBatch(0, 4, 5, NO_PRODUCER),
                        createBatch(1, 5, 20, NO_PRODUCER)),
                1,
                0);
        bucket.uploadBatches(List.of(createBatch(1, 20, 30, NO_PRODUCER)), 1, 0);
        bucket.uploadBatches(List.of(createBatch(3, 4, 6, NO_PRODUCER), createBatch(3, 6, 12, NO_PRODUCER)), 4, 0);
        bucket.uploadBatches(List.of(createBatch(5, 6, 8, NO_PRODUCER)), 5, 0);
        deleted = deleted.withPrefix(new LogPosition(1, 2))
                .withFork(3, new LogPosition(0, 4))
                .withFork(5, new LogPosition(3, 6));
        storeReplica(0, new LogPosition(1, 30));
        List<GroupCatalog.Offset> offsets = List.of(createOffset(1, 7), createOffset(3, 11), createOffset(5, 7));

        PartitionCopy copy = copyPartition(offsets);

        assertThat(values).containsExactly(2L, 3L, 3_004L, 3_005L, 5_006L, 5_007L);
        assertThat(copy.getMissingRanges()).isEmpty();
        assertThat(offsets.stream().map(copy::translateOffset)).containsExactly(2L, 4L, 5L);
    }

    /** Lost metadata had a partition with the same index, whose objects remain. */
    @Test
    void omitsTheObjectsOfAPredecessorWithoutAFork() throws IOException {
        bucket.uploadBatches(List.of(createBatch(0, 0, 2, NO_PRODUCER), createBatch(0, 2, 9, NO_PRODUCER)), 0, 0);
        storeReplica(0, new LogPosition(7, 2), 7);
        assertThat(copyPartition(List.of()).getMissingRanges()).containsExactly(createRange(0, 2, Reason.NOT_UPLOADED));
        assertThat(values).isEmpty();

        bucket.objects.keySet().removeIf(key -> key.contains(ReplicaCatalog.PREFIX));
        bucket.uploadBatches(List.of(createBatch(7, 0, 2, NO_PRODUCER)), 7, 0);
        copyPartition(List.of());
        assertThat(values).containsExactly(7_000L, 7_001L);
    }

    @Test
    void listsTheUploadsFromBeforeAForcedElectionOfAnEmptyReplica() throws IOException {
        bucket.uploadBatches(List.of(createBatch(0, 0, 4, NO_PRODUCER)), 0, 0);
        deleted = deleted.withFork(3, new LogPosition(-1, 0));

        assertThat(copyPartition(List.of()).getMissingRanges()).containsExactly(createRange(0, 4, Reason.DISCARDED));
    }

    @Test
    void restoresTheUploadsFromBeforeAForcedElectionOfAnEmptyReplica() throws IOException {
        bucket.uploadBatches(List.of(createBatch(0, 0, 4, NO_PRODUCER)), 0, 0);
        // The fork of an empty winner follows the uploads: TieredForcedElectionTest.
        deleted = deleted.withFork(3, new LogPosition(0, 4));

        assertThat(copyPartition(List.of()).getMissingRanges()).isEmpty();
        assertThat(values).isEqualTo(listRange(0, 4));
    }

    @Test
    void omitsTheObjectsOfAnElectionThatTheCatalogLacks() throws IOException {
        leaderEpoch = 0;
        bucket.uploadBatches(List.of(createBatch(0, 0, 4, NO_PRODUCER)), 0, 0);
        bucket.uploadBatches(List.of(createBatch(1, 2, 8, NO_PRODUCER)), 1, 0);

        assertThat(copyPartition(List.of()).getMissingRanges())
                .containsExactly(createRange(4, 8, Reason.UNKNOWN_HISTORY));
        assertThat(values).isEqualTo(listRange(0, 4));
    }

    @Test
    void omitsTheRecordsThatAnUploaderOrAReplicaHasExpired() throws IOException {
        bucket.uploadBatches(List.of(createBatch(0, 0, 6, NO_PRODUCER)), 0, 0);
        bucket.uploadBatches(List.of(createBatch(0, 6, 9, NO_PRODUCER)), 0, 3);
        copyPartition(List.of());
        assertThat(values).isEqualTo(listRange(3, 9));

        storeReplica(7, new LogPosition(0, 9));
        copyPartition(List.of());
        assertThat(values).isEqualTo(listRange(7, 9));
    }

    @Test
    void reportsDeletedAndUnlistedTopicsAndRefusesADamagedCatalog() throws IOException {
        storeTopics();
        bucket.objects.put(TestBucket.CLUSTER_NAME + "/deleted/" + PARTITION_ID.topicId(), new byte[1]);
        bucket.objects.put(TestBucket.CLUSTER_NAME + "/" + new TopicId(3, 4) + "/0/data/object", new byte[1]);
        assertThat(SourceCluster.openCluster(bucket, null, problems::add).selectTopics(Set.of()))
                .isEmpty();
        assertThat(problems)
                .hasSize(2)
                .anyMatch(text -> text.contains("tombstone"))
                .anyMatch(text -> text.contains(new TopicId(3, 4).toString()));

        bucket.objects.ceilingEntry(TestBucket.CLUSTER_NAME + "/" + TopicCatalog.PREFIX)
                .getValue()[5] ^= 1;
        assertThatThrownBy(() -> SourceCluster.openCluster(bucket, null, problems::add))
                .hasMessageContaining("catalog of topics is damaged");
    }

    @Test
    void reportsThePartitionsWhoseLeadersStoppedExportingBeforeTheOthers() throws IOException {
        var partition = new TopicCatalog.Partition(0, deleted);
        var tiered = new TopicCatalog.Topic(
                PARTITION_ID.topicId(), "topic", 2, 3, Map.of(), List.of(partition, partition), null);
        var offsets = new TopicCatalog.Topic(new TopicId(9, 9), "__consumer_offsets", 2, 3, Map.of(), List.of(), null);
        bucket.storeVersion(
                TopicCatalog.PREFIX, 1, TopicCatalog.CODEC.encode(new TopicCatalog(45_000, List.of(tiered, offsets))));
        for (int index = 0; index < 2; index++) {
            bucket.storeVersion(
                    GroupCatalog.PREFIX + index + "/", 1, GroupCatalog.CODEC.encode(new GroupCatalog(List.of())));
        }
        storeLeaderships(
                1,
                new ReplicaCatalog.Leadership(new PartitionId(offsets.id(), 0), 10_000),
                new ReplicaCatalog.Leadership(new PartitionId(offsets.id(), 1), 10_000));
        storeLeaderships(
                2,
                new ReplicaCatalog.Leadership(PARTITION_ID, 50_000),
                new ReplicaCatalog.Leadership(new PartitionId(offsets.id(), 0), 41_000));

        SourceCluster source = SourceCluster.openCluster(bucket, null, problems::add);
        source.planCopies(source.selectTopics(Set.of()));
        source.readGroups();

        assertThat(problems)
                .containsExactly(
                        "Any further records of topic partitions [1]: the catalog has no export by their leaders",
                        "Any later commits by the groups of __consumer_offsets partitions [1]: their leaders' exports"
                                + " end at 1970-01-01T00:00:10Z");
        assertThat(source.getCompleteTime().toEpochMilli()).isEqualTo(41_000);
    }

    @Test
    void lateRequestsNeverBringBackAnEarlierVersion() throws IOException {
        for (int version = 0; version < 100; version++) {
            bucket.store.setCondition(SimulatedObjectStore.Condition.FLAKY);
            bucket.storeVersion("value/", 2L * version, new byte[] {-1});
            bucket.store.setCondition(SimulatedObjectStore.Condition.HEALTHY);
            assertThat(bucket.storeVersion("value/", 2L * version + 1, new byte[] {(byte) version}))
                    .isTrue();
            bucket.storeVersion("value/", version, new byte[] {(byte) (version == 0 ? 0 : -1)});
            bucket.scheduler.runForMs(3_000);
            assertThat(VersionedObjects.readLatest(bucket, TestBucket.CLUSTER_NAME + "/value/", ByteBuf::readByte))
                    .isEqualTo((byte) version);
        }
        assertThat(bucket.listNames(TestBucket.CLUSTER_NAME + "/value/")).hasSizeLessThan(6);
    }

    private PartitionCopy copyPartition(List<GroupCatalog.Offset> offsets) throws IOException {
        storeTopics();
        storeLeaderships(2, new ReplicaCatalog.Leadership(PARTITION_ID, 0));
        SourceCluster source = SourceCluster.openCluster(new RetryingBucket(bucket, _ -> {}), null, problems::add);
        PartitionCopy copy = source.planCopies(source.selectTopics(Set.of())).get(PARTITION_ID);
        offsets.forEach(copy::addGroupOffset);
        values.clear();
        sentBatches.clear();
        PartitionWriter writer = new PartitionWriter(new PartitionWriter.BatchSender() {
            @Override
            public ProducerIdAndEpoch getProducerId() {
                return new ProducerIdAndEpoch(1, (short) 0);
            }

            @Override
            public void sendBatch(MemoryRecords batch, long expectedOffset) {
                batch.firstBatch().ensureValid();
                assertThat(batch.firstBatch().baseSequence())
                        .isEqualTo(expectedOffset)
                        .isEqualTo(values.size());
                for (Record record : batch.records()) {
                    assertThat(expectedOffset + record.offset()).isEqualTo(values.size());
                    values.add(record.value().getLong());
                }
                sentBatches.add(batch);
            }
        });
        copy.copyRecords(writer);
        writer.flushRecords();
        assertThat(problems).isEmpty();
        return copy;
    }

    private void storeTopics() {
        var topic = new TopicCatalog.Topic(
                PARTITION_ID.topicId(),
                "topic",
                1,
                3,
                Map.of(),
                List.of(new TopicCatalog.Partition(leaderEpoch, deleted)),
                null);
        bucket.storeVersion(TopicCatalog.PREFIX, 1, TopicCatalog.CODEC.encode(new TopicCatalog(0, List.of(topic))));
    }

    private void storeLeaderships(int brokerId, ReplicaCatalog.Leadership... leaderships) {
        var catalog = new ReplicaCatalog(List.of(), List.of(leaderships));
        bucket.storeVersion(ReplicaCatalog.PREFIX + brokerId + "/", 1, ReplicaCatalog.CODEC.encode(catalog));
    }

    private void storeReplica(long startOffset, LogPosition highWatermark) {
        storeReplica(startOffset, highWatermark, null);
    }

    private void storeReplica(long startOffset, LogPosition highWatermark, Integer startEpoch) {
        var catalog = new ReplicaCatalog(
                List.of(new ReplicaCatalog.Replica(PARTITION_ID, startOffset, highWatermark, startEpoch)), List.of());
        bucket.storeVersion(ReplicaCatalog.PREFIX + "1/", 1, ReplicaCatalog.CODEC.encode(catalog));
    }

    private static ByteBuf createBatch(int epoch, long baseOffset, long endOffset, long producerId) {
        SimpleRecord[] records = LongStream.range(baseOffset, endOffset)
                .mapToObj(offset -> new SimpleRecord(
                        1,
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong(1_000L * epoch + offset)
                                .array()))
                .toArray(SimpleRecord[]::new);
        Compression compression =
                baseOffset % 2 == 0 ? Compression.NONE : Compression.lz4().build();
        MemoryRecords batch = producerId == NO_PRODUCER
                ? MemoryRecords.withRecords(compression, records)
                : MemoryRecords.withTransactionalRecords(compression, producerId, (short) 0, 0, records);
        ByteBuf bytes = Unpooled.wrappedBuffer(batch.buffer());
        RecordBatches.setPosition(bytes, 0, epoch, baseOffset);
        return bytes;
    }

    private static ByteBuf createMarker(long offset, long producerId, boolean isCommit, long firstOffset) {
        ByteBuf bytes =
                ControlBatches.writeBatch(Unpooled.buffer(), producerId, (short) 0, isCommit, 0, firstOffset, 1);
        RecordBatches.setPosition(bytes, 0, 0, offset);
        return bytes;
    }

    private static GroupCatalog.Offset createOffset(int epoch, long offset) {
        return new GroupCatalog.Offset(PARTITION_ID, offset, epoch, "");
    }

    private static MissingRange createRange(long startOffset, long endOffset, Reason reason) {
        return new MissingRange("topic", 0, startOffset, endOffset, reason);
    }

    private static List<Long> listRange(long startOffset, long endOffset) {
        return LongStream.range(startOffset, endOffset).boxed().toList();
    }
}
