package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.PendingRead;
import io.runflat.common.ReadRequester;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients' reads of segments, with the default sizes and a cache of 2 MiB. */
class ColdReadTest {
    private static final int DEMAND_BYTES = 1 << 20;

    private final SimulatedStorage storage = new SimulatedStorage(1);
    private final AtomicLong diskReadBytes = new AtomicLong();

    private static final class Client implements BatchSink, ReadRequester {
        final PartitionLog log;
        long offset;
        long deliveredBytes;
        int demandBytes = DEMAND_BYTES;
        PendingRead read = new PendingRead(false);

        Client(PartitionLog log, long offset) {
            this.log = log;
            this.offset = offset;
        }

        ReadStatus readBatches() {
            return log.read(offset, log.getEndOffset(), demandBytes, true, this);
        }

        @Override
        public void acceptBatches(ByteBuf source, int index, int length, long endOffset) {
            offset = endOffset;
            deliveredBytes += length;
        }

        @Override
        public ReadRequester getRequester() {
            return this;
        }

        @Override
        public int getDemandBytes() {
            return demandBytes;
        }

        @Override
        public PendingRead admitRead(Object source, long readOffset, int sizeBytes, int maxBatchBytes) {
            read = read.isWaiting() ? read : new PendingRead(false);
            return read;
        }
    }

    /** All logs wait at once, as those of many consumers do. */
    @ParameterizedTest
    @CsvSource({"1000000, true", "1000000, false", "600000, false", "350000, false", "40000, true", "5000, false"})
    void replayReadsLittleMoreThanItDelivers(int batchBytes, boolean sharesFiles) {
        List<Client> clients = writeLogs(8, 3_000_000 / batchBytes, batchBytes, sharesFiles).stream()
                .map(log -> new Client(log, 0))
                .toList();

        assertReplayReadsLittleMore(clients);
    }

    private void assertReplayReadsLittleMore(List<Client> clients) {
        for (int count = 0; clients.stream().anyMatch(client -> client.offset < client.log.getEndOffset()); count++) {
            assertThat(count).isLessThan(1_000);
            clients.forEach(Client::readBatches);
            storage.scheduler.runForMs(200);
        }

        long deliveredBytes =
                clients.stream().mapToLong(client -> client.deliveredBytes).sum();
        assertThat(diskReadBytes.get()).isBetween(deliveredBytes / 2, deliveredBytes * 5 / 4);
    }

    /** The segment's mean share of references says nothing about either half. */
    @Test
    void replayOfLargeAndThenSmallBatchesReadsLittleMoreThanItDelivers() {
        List<PartitionLog> logs = writeLogs(1, true, log -> {
            // WAL files of large batches make their successors shared ones.
            storage.appendCommittedBatches(storage.createLog(1_000), 500, 100_000);
            storage.appendCommittedBatches(log, 100, 100_000);
            storage.appendCommittedBatches(log, 500, 20_000);
        });

        assertReplayReadsLittleMore(List.of(new Client(logs.getFirst(), 0)));
    }

    /** The windows of all logs fit the cache only if they are smaller than the largest read. */
    @Test
    void smallFetchesOfManyLogsFindTheirWindowsPrefetched() {
        List<Client> clients = writeLogs(8, 1_000, 2_000, false).stream()
                .map(log -> new Client(log, 0))
                .toList();
        clients.forEach(client -> client.demandBytes = 8_000);
        int waitCount = 0;

        for (int count = 0; count < 200; count++) {
            for (Client client : clients) {
                waitCount += client.readBatches() == ReadStatus.PENDING && count >= 100 ? 1 : 0;
            }
            storage.scheduler.runForMs(50);
        }

        assertThat(waitCount).isZero();
        assertThat(clients).allMatch(client -> client.deliveredBytes > 1_000_000);
        assertThat(diskReadBytes.get())
                .isLessThan(clients.stream()
                                .mapToLong(client -> client.deliveredBytes)
                                .sum()
                        * 3
                        / 2);
    }

    @Test
    void queueIsBoundedAndDropsCanceledReads() {
        PartitionLog log = writeLogs(1, 2_000, 100, false).getFirst();
        storage.readLoop.setStalled(true);
        List<Client> clients = IntStream.range(0, 2_000)
                .mapToObj(offset -> new Client(log, offset))
                .toList();

        assertThat(clients).allMatch(client -> client.readBatches() == ReadStatus.PENDING);
        assertThat(clients).filteredOn(client -> client.read.isWaiting()).hasSizeBetween(100, 300);

        clients.forEach(client -> client.read.endWait(PendingRead.State.CANCELED));
        storage.readLoop.setStalled(false);
        storage.scheduler.runForMs(2_000);
        assertThat(diskReadBytes.get())
                .as("bytes of the reads that had started")
                .isBetween(1L, 1_000_000L);
    }

    private List<PartitionLog> writeLogs(int logCount, int batchCount, int batchBytes, boolean sharesFiles) {
        return writeLogs(logCount, sharesFiles, log -> storage.appendCommittedBatches(log, batchCount, batchBytes));
    }

    private List<PartitionLog> writeLogs(int logCount, boolean sharesFiles, Consumer<PartitionLog> writer) {
        StorageConfig defaults = StorageConfig.createDefault(1L << 30, 1L << 30)
                .withMemoryBudget(16 << 20)
                .withScrub(StorageConfig.Scrub.DISABLED);
        storage.config = sharesFiles
                ? defaults
                : defaults.withSharing(new StorageConfig.Sharing(Integer.MAX_VALUE, 0.8, 2, 1 << 20));
        storage.shardCount = 1;
        storage.directory = storage.scheduler.runUntilComplete(storage.beginOpen(createCountingFileSystem()));
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        List<PartitionLog> logs =
                IntStream.range(0, logCount).mapToObj(storage::createLog).toList();
        logs.forEach(writer);
        // These displace the others from the memory.
        for (int index = 0; index < 200; index++) {
            storage.appendCommittedBatches(storage.createLog(logCount + index), 1, 100_000);
        }
        storage.scheduler.runForMs(60_000);
        diskReadBytes.set(0);
        return logs;
    }

    private FileSystem createCountingFileSystem() {
        return createProxy(
                FileSystem.class,
                storage.fileSystem,
                (_, result) -> result instanceof FileHandle file
                        ? createProxy(FileHandle.class, file, (name, value) -> {
                            diskReadBytes.addAndGet(name.equals("read") ? (Integer) value : 0);
                            return value;
                        })
                        : result);
    }

    /** {@code adapter} gets each method's name and result. */
    private static <T> T createProxy(Class<T> type, T target, BiFunction<String, Object, Object> adapter) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return adapter.apply(method.getName(), method.invoke(target, arguments));
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
