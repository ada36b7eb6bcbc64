package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.storage.log.LowerStartEntries;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Removes and restores committed records at random positions: in memory, in a running flush, in a compressed block or
 * in a hole.
 */
final class RollbackTest {
    private SimulatedStorage storage;
    private RandomGenerator random;
    private ModelledRanges ranges;
    private LogModel model = LogModel.EMPTY.withMarker(1);
    private int lastEpoch = 1;

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsThePrefixAndReusesTheOffsets(long seed) {
        startStorage(seed);
        for (int round = 0; round < 12; round++) {
            PartitionLog log = storage.findLog(0);
            log.setConfig(new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 30_000, Long.MAX_VALUE));
            appendBatches(log);
            List<LogPosition> positions = model.listPositionsFrom(Math.max(1, log.getEndOffset() - 200));
            LogPosition position = positions.get(random.nextInt(positions.size()));

            log.rollBackTo(position);
            model = model.truncateTo(position);

            assertThat(log.getEndPosition()).isEqualTo(position);
            assertThat(log.getCommittedOffset()).isEqualTo(position.offset());
            log.appendEpochMarker(++lastEpoch);
            model = model.withMarker(lastEpoch);
            appendBatches(log);
            if (random.nextBoolean()) {
                storage.waitUntilDurable(log);
                storage.restartAfterPowerLoss();
            }
            checkContent(storage.findLog(0));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replaysALoweredStartAndBackfillsTheDeletedOffsets(long seed) {
        startStorage(seed);
        for (int round = 0; round < 12; round++) {
            PartitionLog log = storage.findLog(0);
            log.setConfig(new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 30_000, Long.MAX_VALUE));
            appendBatches(log);
            LogOutline outline = log.createOutline();
            List<TestBatch> deleted =
                    model.batches().subList(0, random.nextInt(model.batches().size()) + 1);
            if (random.nextBoolean()) {
                deleted = model.batches().subList(0, Math.max(1, model.batches().size() - random.nextInt(10)));
            }
            long retainedOffset = deleted.getLast().getEndOffset();
            log.advanceStartOffset(retainedOffset, () -> {});
            log = restartAtRandom(log);

            AtomicBoolean isDurable = new AtomicBoolean();
            LowerStartEntries.writeEntry(log, outline, retainedOffset, () -> isDurable.set(true));
            storage.scheduler.runUntil(isDurable::get, 30_000);
            storage.restartAfterPowerLoss();
            log = storage.findLog(0);

            appendBatches(log);
            log = restartAtRandom(log);
            assertThat(log.getStartOffset()).isZero();
            assertThat(log.getRanges().listAbsentRanges().getFirst().range())
                    .isEqualTo(new OffsetRange(0, retainedOffset));
            storage.repairRange(log, deleted);
            log = restartAtRandom(log);
            assertThat(log.getRanges().listAbsentRanges())
                    .noneMatch(absent -> absent.range().startOffset() < retainedOffset);
            checkContent(log);
        }
    }

    private void startStorage(long seed) {
        storage = new SimulatedStorage(seed).startDirectory();
        random = storage.scheduler.createRandom();
        ranges = new ModelledRanges(random, false);
        storage.createLog(0);
    }

    private PartitionLog restartAtRandom(PartitionLog log) {
        if (random.nextInt(3) == 0) {
            log.appendEpochMarker(++lastEpoch);
            model = model.withMarker(lastEpoch);
            storage.waitUntilDurable(log);
            storage.restartAfterPowerLoss();
        }
        return storage.findLog(0);
    }

    private void appendBatches(PartitionLog log) {
        boolean isCompressible = random.nextBoolean();
        for (int count = random.nextInt(1, 120); count > 0; count--) {
            int sizeBytes = random.nextInt(61, 900) | (isCompressible ? TestBatch.COMPRESSIBLE_REMAINDER : 0);
            model = model.withBatch(storage.appendBatch(log, sizeBytes));
            log.advanceCommittedOffset(log.getEndOffset());
            if (random.nextInt(100) == 0) {
                model = ranges.skipRange(log, model, ++lastEpoch);
            }
            if (random.nextInt(4) == 0) {
                storage.scheduler.runForMs(random.nextInt(3));
            }
        }
    }

    private void checkContent(PartitionLog log) {
        assertThat(log.getEndPosition()).isEqualTo(model.getEndPosition());
        List<TestBatch> batches = model.batches();
        for (int index = 0; index < batches.size(); index++) {
            long offset = batches.get(index).baseOffset();
            ByteBuf output = Unpooled.buffer();
            ReadStatus status = storage.readOnce(log, offset, 2_000, output);
            ranges.checkRead(log, offset, status, output, batches.subList(index, batches.size()));
        }
        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
    }
}
