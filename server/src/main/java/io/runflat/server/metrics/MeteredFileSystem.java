package io.runflat.server.metrics;

import io.runflat.common.Clock;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.EventLoop;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.common.file.ForwardingFileSystem;
import io.runflat.server.status.BrokerActivity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Times the operations on one data directory. Thread-safe. */
public final class MeteredFileSystem extends ForwardingFileSystem implements MetricSource {
    private static final long SPACE_POLL_INTERVAL_MS = 5_000;
    private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private interface FileOperation<T> {
        T run() throws IOException;
    }

    private final Path directory;
    private final OperationMeter walWrites;
    private final OperationMeter writes;
    private final OperationMeter syncs;
    private final OperationMeter reads;
    private final OperationMeter metadataOperations;
    private volatile BrokerActivity.@Nullable Space space;

    public MeteredFileSystem(FileSystem delegate, Path directory, Clock clock) {
        super(delegate);
        this.directory = directory;
        walWrites = new OperationMeter(clock);
        writes = new OperationMeter(clock);
        syncs = new OperationMeter(clock);
        reads = new OperationMeter(clock);
        metadataOperations = new OperationMeter(clock);
    }

    /** {@code loop} blocks while the disk does. */
    public void startSpacePolling(EventLoop loop) {
        loop.execute(this::pollSpace);
        loop.schedulePeriodic(SPACE_POLL_INTERVAL_MS, this::pollSpace);
    }

    Path getDirectory() {
        return directory;
    }

    BrokerActivity.Disk describeDisk(DirectoryHealth health) {
        List<OperationMeter> meters = List.of(walWrites, writes, syncs, reads, metadataOperations);
        return new BrokerActivity.Disk(
                directory.toString(),
                health,
                space,
                TimeUnit.NANOSECONDS.toMillis(meters.stream()
                        .mapToLong(OperationMeter::getOldestAgeNanos)
                        .max()
                        .orElseThrow()),
                meters.stream()
                        .mapToLong(meter -> meter.getLatencies().countAbove(MIN_STALL_NANOS))
                        .sum(),
                Arrays.stream(walWrites.getLatencies().getCounts()).boxed().toList());
    }

    @Override
    public void collectMetrics(Scrape scrape) {
        Map.of("wal_write", walWrites, "write", writes, "sync", syncs, "read", reads, "metadata", metadataOperations)
                .forEach((operation, meter) -> {
                    scrape.addHistogram(
                            Metric.DISK_OPERATION_DURATION_SECONDS, meter.getLatencies(), directory, operation);
                    scrape.addValue(
                            Metric.DISK_OLDEST_OPERATION_AGE_SECONDS,
                            Scrape.toSeconds(meter.getOldestAgeNanos()),
                            directory,
                            operation);
                });
        Map.of("wal_write", walWrites, "write", writes, "read", reads)
                .forEach((operation, meter) -> scrape.addValue(
                        Metric.DISK_TRANSFERRED_BYTES_TOTAL, meter.getByteCount(), directory, operation));
        BrokerActivity.Space lastSpace = space;
        if (lastSpace != null) {
            scrape.addValue(Metric.DISK_USABLE_BYTES, lastSpace.usableBytes(), directory);
            scrape.addValue(Metric.DISK_CAPACITY_BYTES, lastSpace.capacityBytes(), directory);
        }
    }

    @Override
    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
        return new MeteredHandle(
                timeMetadataOperation(() -> super.openFile(file, mode)),
                mode == OpenMode.DIRECT_SYNC_WRITE ? walWrites : writes);
    }

    @Override
    public void createDirectories(Path path) throws IOException {
        timeMetadataOperation(() -> {
            super.createDirectories(path);
            return true;
        });
        if (path.equals(directory)) {
            // The first poll may have preceded the directory.
            pollSpace();
        }
    }

    @Override
    public List<String> listDirectory(Path path) throws IOException {
        return timeMetadataOperation(() -> super.listDirectory(path));
    }

    @Override
    public boolean exists(Path path) throws IOException {
        return timeMetadataOperation(() -> super.exists(path));
    }

    @Override
    public void renameFile(Path source, Path target) throws IOException {
        timeMetadataOperation(() -> {
            super.renameFile(source, target);
            return true;
        });
    }

    @Override
    public void deleteIfExists(Path path) throws IOException {
        timeMetadataOperation(() -> {
            super.deleteIfExists(path);
            return true;
        });
    }

    @Override
    public void syncDirectory(Path path) throws IOException {
        timeMetadataOperation(() -> {
            super.syncDirectory(path);
            return true;
        });
    }

    private void pollSpace() {
        try {
            space = new BrokerActivity.Space(getUsableBytes(directory), getTotalBytes(directory));
        } catch (IOException _) {
            // The directory does not exist yet, or it has failed, which its state reports.
            space = null;
        }
    }

    private <T> T timeMetadataOperation(FileOperation<T> operation) throws IOException {
        long startTimeNanos = metadataOperations.startOperation();
        try {
            return operation.run();
        } finally {
            metadataOperations.endOperation(startTimeNanos);
        }
    }

    /** The frequent operations use no lambda, so that they allocate nothing. */
    private final class MeteredHandle implements FileHandle {
        private final FileHandle delegate;
        private final OperationMeter writeMeter;

        MeteredHandle(FileHandle delegate, OperationMeter writeMeter) {
            this.delegate = delegate;
            this.writeMeter = writeMeter;
        }

        @Override
        public int read(ByteBuffer destination, long position) throws IOException {
            long startTimeNanos = reads.startOperation();
            try {
                int byteCount = delegate.read(destination, position);
                reads.recordBytes(byteCount);
                return byteCount;
            } finally {
                reads.endOperation(startTimeNanos);
            }
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            int byteCount = source.remaining();
            long startTimeNanos = writeMeter.startOperation();
            try {
                delegate.write(source, position);
                writeMeter.recordBytes(byteCount);
            } finally {
                writeMeter.endOperation(startTimeNanos);
            }
        }

        @Override
        public void sync() throws IOException {
            long startTimeNanos = syncs.startOperation();
            try {
                delegate.sync();
            } finally {
                syncs.endOperation(startTimeNanos);
            }
        }

        @Override
        public long getSize() throws IOException {
            return delegate.getSize();
        }

        @Override
        public void truncate(long size) throws IOException {
            timeMetadataOperation(() -> {
                delegate.truncate(size);
                return true;
            });
        }

        @Override
        public boolean tryLock() throws IOException {
            return delegate.tryLock();
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }
}
