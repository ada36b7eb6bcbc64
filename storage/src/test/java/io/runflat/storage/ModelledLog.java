package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Applies random operations to one partition and to its model, and compares them. Epochs are never reused. */
final class ModelledLog {
    private static final int PRODUCER_COUNT = 3;

    private final SimulatedStorage storage;
    private final RandomGenerator random;
    private final int partitionIndex;
    private final IntSupplier epochSource;
    private final ModelledRanges ranges;
    private final boolean hasTransactions;

    /** Every state that a crash may leave, oldest first. */
    private final List<LogModel> states = new ArrayList<>(List.of(LogModel.EMPTY));

    private long durableStartOffset;
    private long highestStartOffset;

    ModelledLog(
            SimulatedStorage storage,
            RandomGenerator random,
            int partitionIndex,
            IntSupplier epochSource,
            boolean hasTransactions) {
        this.hasTransactions = hasTransactions;
        this.storage = storage;
        this.random = random;
        this.partitionIndex = partitionIndex;
        this.epochSource = epochSource;
        this.ranges = new ModelledRanges(random, hasTransactions);
    }

    void applyRandomOperation() {
        PartitionLog log = storage.findLog(partitionIndex);
        if (log == null) {
            log = storage.getStore(partitionIndex).createLog(SimulatedStorage.getPartitionId(partitionIndex));
        }
        long retentionBytes = partitionIndex % 3 == 2 ? 20_000 : LogConfig.UNLIMITED;
        log.setConfig(new LogConfig(LogConfig.UNLIMITED, retentionBytes, 12_000, Long.MAX_VALUE));
        int choice = random.nextInt(1_000);
        if (log.getEndEpoch() == LogPosition.NO_EPOCH || choice < 20) {
            appendEpochMarker(log);
        } else if (choice < 660) {
            appendBatch(log);
        } else if (choice < 880) {
            log.advanceCommittedOffset(pickPosition(log).offset());
        } else if (choice < 900) {
            truncateLog(log);
        } else if (choice < 905) {
            advanceStartOffset(log);
        } else if (choice < 907) {
            resetLog(log);
        } else if (choice < 909) {
            storage.getStore(partitionIndex).deleteLog(log);
            forgetStartOffset();
            states.add(LogModel.EMPTY);
        } else if (choice < 915) {
            states.add(ranges.skipRange(log, states.getLast(), epochSource.getAsInt()));
        } else if (choice < 935) {
            List<TestBatch> committed = listCommittedBatches(log);
            if (!committed.isEmpty()) {
                ranges.replaceRange(log, committed);
            }
        } else if (choice < 955) {
            changeBypass(log.getBypass());
        } else {
            checkRandomRead(log);
            checkProducers(log);
        }
    }

    private void changeBypass(WalBypass bypass) {
        if (!bypass.isActive()) {
            bypass.startBypass();
        }
        switch (random.nextInt(4)) {
            case 0 -> bypass.endBypass();
            case 1 -> {}
            default -> bypass.allowDrops();
        }
    }

    /** A leader resigns before its directory closes. */
    void endBypass() {
        PartitionLog log = storage.findLog(partitionIndex);
        if (log != null) {
            log.getBypass().endBypass();
        }
    }

    /** Retention may have raised it since the last operation. */
    void observeStartOffset() {
        PartitionLog log = storage.findLog(partitionIndex);
        if (log != null) {
            highestStartOffset = Math.max(highestStartOffset, log.getStartOffset());
        }
    }

    /** Drops the states that precede what the log has reported durable. */
    void observeDurablePosition() {
        PartitionLog log = storage.findLog(partitionIndex);
        if (log != null) {
            LogPosition durable = SimulatedStorage.getDurablePosition(log);
            observeStartOffset();
            assertThat(log.getEndPosition()).isEqualTo(states.getLast().getEndPosition());
            assertThat(states.getLast().containsPosition(durable))
                    .as("durable position %s is in the log", durable)
                    .isTrue();
            ranges.observeContiguousOffset(log, listVisibleBatches(log));
            while (!states.getFirst().containsPosition(durable)) {
                states.removeFirst();
            }
        }
    }

    /** After a clean close, only the last state is valid. */
    void expectLastState() {
        states.subList(0, states.size() - 1).clear();
    }

    void checkRecoveredState() {
        PartitionLog log = storage.findLog(partitionIndex);
        LogPosition end = log == null ? LogPosition.EMPTY : log.getEndPosition();
        Optional<LogModel> recovered = states.stream()
                .filter(state -> state.getEndPosition().equals(end))
                .findFirst();
        assertThat(recovered)
                .as("partition %d ends at %s, a state no older than its durable one", partitionIndex, end)
                .isPresent();
        states.clear();
        states.add(recovered.orElseThrow());
        if (log != null) {
            assertThat(log.getStartOffset()).isGreaterThanOrEqualTo(durableStartOffset);
            assertThat(log.getStartOffset())
                    .isLessThanOrEqualTo(Math.min(highestStartOffset, log.getCommittedOffset()));
            assertThat(SimulatedStorage.getDurablePosition(log)).isEqualTo(end);
            checkContent(log);
            // As after an election: a position that the crash removed must not return with other content.
            appendEpochMarker(log);
        }
    }

    private void checkContent(PartitionLog log) {
        List<TestBatch> visible = listVisibleBatches(log);
        ranges.checkBoundaries(log);
        for (int index = 0; index < visible.size(); index++) {
            long offset = Math.max(visible.get(index).baseOffset(), log.getStartOffset());
            ByteBuf output = Unpooled.buffer();
            ReadStatus status = storage.readOnce(log, offset, 2_000, output);
            ranges.checkRead(log, offset, status, output, visible.subList(index, visible.size()));
        }
        for (TestBatch batch : visible) {
            assertThat(log.getEpochHistory().findEpochOfOffset(batch.baseOffset()))
                    .isEqualTo(batch.epoch());
        }
        checkProducers(log);
        List<TestBatch> committed = listCommittedBatches(log);
        long timestampMs = random.nextLong(ModelledRanges.MIN_LOOKUP_TIMESTAMP_MS, 1_000);
        Optional<TestBatch> first = committed.stream()
                .filter(batch -> batch.timestampMs() >= timestampMs)
                .findFirst();
        long firstAbsentOffset = log.getRanges().listAbsentRanges().stream()
                .mapToLong(absent -> absent.range().startOffset())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        assertLookup(
                storage.findByTimestamp(log, timestampMs, 0),
                first,
                firstAbsentOffset <= first.map(TestBatch::baseOffset).orElse(log.getEndOffset()));
        Optional<TestBatch> latest = committed.stream().min(Comparator.comparingLong(batch -> -batch.timestampMs()));
        if (latest.filter(ranges::mayBeRemoved).isEmpty()) {
            assertLookup(storage.findMaxTimestamp(log), latest, !log.getRanges().isComplete());
        }
    }

    private static void assertLookup(BatchLookup actual, Optional<TestBatch> expected, boolean mayBeAbsent) {
        if (mayBeAbsent) {
            assertThat(actual).isInstanceOf(BatchLookup.Failed.class);
        } else if (expected.isEmpty()) {
            assertThat(actual).isEqualTo(new BatchLookup.NotFound());
        } else {
            assertThat(((BatchLookup.Found) actual).batch())
                    .isEqualTo(expected.get().toBytes());
        }
    }

    private void checkProducers(PartitionLog log) {
        ModelledTransactions.checkHistory(log, states.getLast().batches());
        for (long producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
            List<TestBatch> batches =
                    states.getLast().listBatchesOfProducer(producerId).reversed();
            for (int age = 0; age < Math.min(6, batches.size()); age++) {
                TestBatch batch = batches.get(age);
                assertThat(log.getProducerHistory()
                                .classifyBatch(producerId, (short) 0, batch.baseSequence(), batch.recordCount()))
                        .isEqualTo(age < 5 ? batch.baseOffset() : ProducerHistory.OLD_DUPLICATE);
            }
            assertThat(log.getProducerHistory()
                            .classifyBatch(
                                    producerId, (short) 0, states.getLast().getNextSequence(producerId), 1))
                    .isEqualTo(ProducerHistory.NEXT_IN_SEQUENCE);
        }
    }

    private void appendEpochMarker(PartitionLog log) {
        int epoch = epochSource.getAsInt();
        log.appendEpochMarker(epoch);
        states.add(states.getLast().withMarker(epoch));
    }

    private void appendBatch(PartitionLog log) {
        int sizeBytes = random.nextInt(40) == 0 ? random.nextInt(2_000, 40_000) : random.nextInt(61, 900);
        // Runs of compressible and of random batches alternate.
        sizeBytes |= (log.getEndOffset() / 64 + partitionIndex) % 2 == 0 ? TestBatch.COMPRESSIBLE_REMAINDER : 0;
        boolean isBypassed = log.getBypass().isActive();
        if (isBypassed
                ? log.getBypass().hasCapacity(sizeBytes)
                : storage.getStore(partitionIndex).hasCapacity(sizeBytes)) {
            long producerId = random.nextLong(-1, PRODUCER_COUNT);
            TestBatch batch = new TestBatch(
                    log.getEndEpoch(),
                    log.getEndOffset(),
                    random.nextInt(1, 4),
                    sizeBytes,
                    random.nextLong(1_000),
                    producerId,
                    states.getLast().getNextSequence(producerId));
            if (hasTransactions && random.nextBoolean()) {
                batch = ModelledTransactions.createBatch(
                        random, states.getLast().batches(), log.getEndPosition(), sizeBytes);
            }
            batch.appendTo(log);
            if (isBypassed) {
                ranges.recordBypassedBatch(batch);
            }
            states.add(states.getLast().withBatch(batch));
        }
    }

    private void truncateLog(PartitionLog log) {
        LogPosition position = pickPosition(log);
        log.truncateTo(position);
        states.add(states.getLast().truncateTo(position));
        checkProducers(log);
        appendEpochMarker(log);
    }

    private void advanceStartOffset(PartitionLog log) {
        long offset = random.nextLong(log.getStartOffset(), log.getCommittedOffset() + 1);
        long baseOffset = states.getLast().baseOffset();
        log.advanceStartOffset(offset, () -> {
            if (log.equals(storage.findLog(partitionIndex))
                    && baseOffset == states.getLast().baseOffset()) {
                durableStartOffset = Math.max(durableStartOffset, offset);
            }
        });
    }

    private void resetLog(PartitionLog log) {
        LogPosition start = new LogPosition(epochSource.getAsInt(), log.getEndOffset() + random.nextInt(1, 100));
        log.resetTo(LogSnapshot.createEmpty(start));
        assertThat(SimulatedStorage.getDurablePosition(log)).isEqualTo(LogPosition.EMPTY);
        forgetStartOffset();
        states.add(new LogModel(List.of(start), List.of(), start.offset()));
    }

    private void forgetStartOffset() {
        durableStartOffset = 0;
    }

    private LogPosition pickPosition(PartitionLog log) {
        List<LogPosition> positions = states.getLast().listPositionsFrom(log.getCommittedOffset());
        return random.nextBoolean() ? positions.getLast() : positions.get(random.nextInt(positions.size()));
    }

    private void checkRandomRead(PartitionLog log) {
        List<TestBatch> visible = listVisibleBatches(log);
        if (visible.isEmpty()) {
            return;
        }
        int firstIndex = random.nextInt(visible.size());
        int maxBytes = random.nextInt(6_000);
        ByteBuf output = Unpooled.buffer();
        long offset = visible.get(firstIndex).getEndOffset() - 1;
        ReadStatus status = log.read(
                offset,
                log.getEndOffset(),
                maxBytes,
                true,
                (source, index, length, _) -> output.writeBytes(source, index, length));

        assertThat(output.readableBytes())
                .isLessThanOrEqualTo(Math.max(maxBytes, visible.get(firstIndex).sizeBytes()));
        ranges.checkRead(log, offset, status, output, visible.subList(firstIndex, visible.size()));
    }

    private List<TestBatch> listCommittedBatches(PartitionLog log) {
        return listVisibleBatches(log).stream()
                .filter(batch -> batch.baseOffset() < log.getCommittedOffset())
                .toList();
    }

    private List<TestBatch> listVisibleBatches(PartitionLog log) {
        return states.getLast().batches().stream()
                .filter(batch -> batch.getEndOffset() > log.getStartOffset())
                .toList();
    }
}
