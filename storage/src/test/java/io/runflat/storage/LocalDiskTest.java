package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.storage.directory.DataDirectories;
import io.runflat.storage.file.LocalFileSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real threads, real direct I/O and the default sizes of the smallest machine. */
@Timeout(120)
final class LocalDiskTest {
    private static final int LOG_COUNT = 5;
    private static final StorageConfig CONFIG = StorageConfig.createDefault(256L << 20, 512L << 20);

    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final List<ExecutorLoop> loops =
            Stream.generate(() -> new ExecutorLoop(failure)).limit(5).toList();
    private final SplittableRandom idSource = new SplittableRandom(2);
    private final EventLoop shardLoop = loops.getFirst();

    @TempDir
    Path path;

    @AfterEach
    void closeLoops() {
        loops.forEach(ExecutorLoop::close);
    }

    @Test
    void smallAndHugeBatchesSurviveRecyclingAndARestart() {
        DataDirectory directory = startDirectory();
        List<List<TestBatch>> expected = Stream.<List<TestBatch>>generate(ArrayList::new)
                .limit(LOG_COUNT)
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 3_000; count++) {
            int sizeBytes = count % 1_000 == 500 ? 17 << 20 : random.nextInt(100, count % 3 == 0 ? 200_000 : 2_000);
            int partitionIndex = random.nextInt(LOG_COUNT);
            waitUntil(() -> directory.getLogStore(0).hasCapacity(sizeBytes));
            expected.get(partitionIndex).add(callOnShard(() -> appendBatch(directory, partitionIndex, sizeBytes)));
        }
        joinFuture(directory.close());

        DataDirectory reopened = startDirectory();
        assertThat(reopened.getId()).isEqualTo(directory.getId());
        for (int index = 0; index < LOG_COUNT; index++) {
            PartitionId id = SimulatedStorage.getPartitionId(index);
            PartitionLog log = callOnShard(() -> reopened.getLogStore(0).findLog(id));
            for (TestBatch batch : expected.get(index)) {
                ByteBuf output = Unpooled.buffer();
                waitUntil(() -> log.read(
                                batch.baseOffset(),
                                log.getEndOffset(),
                                1,
                                true,
                                (source, start, length, _) -> output.writeBytes(source, start, length))
                        != ReadStatus.PENDING);
                assertThat(output).isEqualTo(batch.encodeBatch());
            }
        }
        joinFuture(reopened.close());
    }

    @Test
    void directoryOpensOnlyOnceAtATime() {
        DataDirectory directory = startDirectory();
        assertThatThrownBy(this::startDirectory).hasMessageContaining("locked");

        joinFuture(directory.close());
        joinFuture(startDirectory().close());
    }

    private static TestBatch appendBatch(DataDirectory directory, int partitionIndex, int sizeBytes) {
        PartitionId id = SimulatedStorage.getPartitionId(partitionIndex);
        PartitionLog log = directory.getLogStore(0).findLog(id);
        if (log == null) {
            log = directory.getLogStore(0).createLog(id);
            log.appendEpochMarker(1);
        }
        TestBatch batch = TestBatch.createNext(log, sizeBytes, partitionIndex);
        batch.appendTo(log);
        log.advanceCommittedOffset(batch.getEndOffset());
        return batch;
    }

    private DataDirectory startDirectory() {
        IoLoops ioLoops = new IoLoops(loops.get(1), loops.get(2), List.of(loops.get(3), loops.get(4)));
        DataDirectory directory = joinFuture(DataDirectories.open(
                path.resolve("data"),
                CONFIG,
                new LocalFileSystem(),
                List.of(shardLoop),
                ioLoops,
                idSource.split(),
                ByteBufAllocator.DEFAULT));
        joinFuture(directory.start(SimulatedStorage.FORMATION_ID));
        return directory;
    }

    private void waitUntil(BooleanSupplier conditionOnShard) {
        while (!callOnShard(conditionOnShard::getAsBoolean)) {
            assertThat(Thread.currentThread().isInterrupted())
                    .as("test timeout")
                    .isFalse();
            LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(200));
        }
    }

    private <T> T callOnShard(Supplier<T> action) {
        return joinFuture(CompletableFuture.supplyAsync(action, shardLoop));
    }

    private <T> T joinFuture(CompletableFuture<T> future) {
        CompletableFuture.anyOf(future, failure).orTimeout(60, TimeUnit.SECONDS).join();
        return future.join();
    }
}
