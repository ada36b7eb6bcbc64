package io.runflat.storage.segment;

import io.runflat.common.EventLoop;
import io.runflat.common.file.FileHandle;
import io.runflat.storage.BatchVisitor;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.history.PageContent;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.io.MonitoredLoop;
import io.runflat.storage.memory.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs queries on the read loops. Callers first charge a query's cost to the background budget. A file is open only
 * during a query. Thread-safe.
 */
public final class SegmentReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentReader.class);

    private final DirectoryContext context;
    private final MemoryBudget budget;
    private final List<ReadBuffer> readBuffers;
    private final SegmentFiles files;
    private final Set<Path> reportedSharedFiles = ConcurrentHashMap.newKeySet();
    private final UnsortedSegments unsortedSegments;
    private final ProducerPageFiles producerPages;

    public SegmentReader(DirectoryContext context, MemoryBudget budget, SegmentFiles files, List<EventLoop> readLoops) {
        this.unsortedSegments = files.getSharedFiles().getUnsortedSegments();
        this.producerPages = files.getProducerPages();
        this.context = context;
        this.files = files;
        this.budget = budget;
        this.readBuffers = readLoops.stream()
                .map(loop -> new ReadBuffer(new MonitoredLoop(loop)))
                .toList();
    }

    public List<MonitoredLoop> getLoops() {
        return readBuffers.stream().map(ReadBuffer::getLoop).toList();
    }

    /** {@code callback} runs on any thread. {@code epochs} must not change. */
    public void submitQuery(Extent extent, EpochHistory epochs, SegmentQuery query, Consumer<ReadResult> callback) {
        if (context.status().isStopped()) {
            callback.accept(new ReadResult.Unavailable());
            return;
        }
        Segment segment = extent.segment();
        if (query instanceof SegmentQuery.ReadBatches || query instanceof SegmentQuery.ReadStored) {
            unsortedSegments.recordRead(segment, context.clock().getMonotonicMs());
        }
        int readBytes = switch (query) {
            case SegmentQuery.ReadBatches read -> read.sizeBytes();
            case SegmentQuery.ReadStored read -> read.sizeBytes();
            case SegmentQuery.Verify verify ->
                Math.min(verify.sizeBytes(), context.config().segments().ioBytes());
            default ->
                Math.min(
                        2 * segment.indexIntervalBytes(),
                        context.config().segments().ioBytes());
        };
        ReadBuffer buffer = findLeastBusyBuffer();
        buffer.getLoop().submitTask(0, () -> {
            ReadResult result = new ReadResult.Unavailable();
            if (!context.status().isStopped()) {
                try (SegmentScanner scanner = new SegmentScanner(context, extent, epochs, buffer, readBytes)) {
                    result = new ExtentQueries(scanner, extent, budget).runQuery(query);
                    reportFindings(segment, scanner.getReferenceReader());
                } catch (IOException e) {
                    context.status().failDirectory(e);
                }
            }
            callback.accept(result);
        });
    }

    /** {@code callback} runs on any thread, unless the directory stops. It gets null for a missing or corrupt file. */
    public void submitPageRead(PageContent content, Consumer<byte @Nullable []> callback) {
        if (context.status().isStopped()) {
            return;
        }
        ReadBuffer buffer = findLeastBusyBuffer();
        buffer.getLoop().submitTask(0, () -> {
            try {
                if (!context.status().isStopped()) {
                    callback.accept(producerPages.readPage(content, buffer));
                }
            } catch (IOException e) {
                context.status().failDirectory(e);
            }
        });
    }

    /**
     * Verifies the batches from the one that contains {@code fromOffset}, on the calling thread and without pacing.
     * Only for a directory that is not in use. Returns false if the visitor has ended the scan.
     */
    public boolean scanExtent(Extent extent, EpochHistory epochs, long fromOffset, BatchVisitor visitor)
            throws IOException {
        int readBytes = context.config().segments().ioBytes();
        try (SegmentScanner scanner = new SegmentScanner(context, extent, epochs, readBuffers.getFirst(), readBytes)) {
            return new ExtentQueries(scanner, extent, budget).visitBatches(fromOffset, visitor);
        }
    }

    /** Returns whether the file of {@code extent} exists and is long enough. Blocks the calling thread. */
    public boolean hasCompleteFile(Extent extent) throws IOException {
        Segment segment = extent.segment();
        // A replaced suffix may be truncated.
        long minSizeBytes = extent.endOffset() == segment.endOffset()
                ? segment.endPosition()
                : SegmentIndex.loadIndex(context, segment, readBuffers.getFirst())
                        .findLastEntry(extent.firstEntry(), entry -> entry.offset() < extent.endOffset())
                        .position();
        try (FileHandle file =
                StoredFiles.openIfReadable(context.fileSystem(), SegmentFiles.getDataPath(context, segment))) {
            return file != null && file.getSize() >= minSizeBytes;
        }
    }

    private void reportFindings(Segment segment, ReferenceReader reader) {
        if (reader.hasCorruptCopy()) {
            files.reportCorruptCopy(segment);
        }
        Path sharedFile = reader.getDamagedSharedFile();
        if (sharedFile != null && reportedSharedFiles.add(sharedFile)) {
            LOGGER.warn(
                    "A batch of {} is corrupt or missing both in {} and in {}. If no replica has it, restore one of these files",
                    segment.partitionId(),
                    sharedFile,
                    SegmentFiles.getPath(context, segment, Segment.COPY_SUFFIX));
        }
    }

    private ReadBuffer findLeastBusyBuffer() {
        ReadBuffer best = readBuffers.getFirst();
        for (ReadBuffer buffer : readBuffers) {
            if (buffer.getLoop().getPendingCount() < best.getLoop().getPendingCount()) {
                best = buffer;
            }
        }
        return best;
    }
}
