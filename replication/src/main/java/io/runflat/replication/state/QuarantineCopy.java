package io.runflat.replication.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.EventLoop;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.OpenTransaction;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Copies the end of a log into its directory's quarantine, before that end is discarded. A forced election may have
 * left the last copy of acknowledged records there. Owned by the shard's event loop.
 */
public final class QuarantineCopy {
    private static final int MAX_READ_BYTES = 1 << 20;
    private static final long RETRY_DELAY_MS = 10;

    private final EventLoop loop;
    private final DataDirectory directory;
    private final PartitionLog log;
    private final LogPosition end;
    private final String fileName;
    private final BooleanSupplier isCancelled;
    private final Consumer<Boolean> callback;
    private final long startOffset;
    private final List<OpenTransaction> splitTransactions = new ArrayList<>();
    private long nextOffset;
    private long filePosition;

    /**
     * {@code callback} receives whether all readable batches from {@code startOffset} on are durable in the quarantine.
     */
    public QuarantineCopy(
            EventLoop loop,
            DataDirectory directory,
            PartitionLog log,
            long startOffset,
            BooleanSupplier isCancelled,
            Consumer<Boolean> callback) {
        this.loop = loop;
        this.directory = directory;
        this.log = log;
        this.end = log.getEndPosition();
        this.startOffset = startOffset;
        this.nextOffset = Math.max(startOffset, log.getStartOffset());
        this.fileName =
                "%s_%d_%d_%d_discarded.log".formatted(log.getPartitionId(), nextOffset, end.offset(), end.epoch());
        this.isCancelled = isCancelled;
        this.callback = callback;
    }

    public void startCopy() {
        loop.execute(this::copyBatches);
    }

    /** Returns the transactions that start below the copied batches and end in them. */
    public List<OpenTransaction> listSplitTransactions() {
        return List.copyOf(splitTransactions);
    }

    private void copyBatches() {
        nextOffset = Math.max(nextOffset, log.getStartOffset());
        if (isCancelled.getAsBoolean()
                || !log.getEndPosition().equals(end)
                || directory.getHealth() == DirectoryHealth.FAILED) {
            callback.accept(false);
            return;
        }
        if (nextOffset >= end.offset()) {
            callback.accept(true);
            return;
        }
        ByteBuf batches = Unpooled.buffer();
        // The copy must not fill the disk, which would stop the directory's other replicas.
        ReadStatus status = directory.hasSpareSpace() ? readBatches(batches) : ReadStatus.PENDING;
        if (batches.isReadable()) {
            var _ = directory
                    .writeQuarantinedFile(fileName, filePosition, batches.nioBuffer())
                    .whenComplete((_, _) -> loop.execute(this::copyBatches));
            filePosition += batches.readableBytes();
            return;
        }
        OffsetRange remote = log.getRanges().findRemoteRange(nextOffset);
        if (status == ReadStatus.ABSENT && remote != null && remote.containsOffset(nextOffset)) {
            recordRemoteRange(remote);
            return;
        }
        if (status != ReadStatus.PENDING) {
            nextOffset = UnreadableRanges.listRanges(log).stream()
                    .filter(range -> range.containsOffset(nextOffset))
                    .mapToLong(OffsetRange::endOffset)
                    .findFirst()
                    .orElse(nextOffset);
        }
        loop.scheduleMs(RETRY_DELAY_MS, this::copyBatches);
    }

    /** The range may not fit on the disk, so a file names the newest object, whose footer lists the others. */
    private void recordRemoteRange(OffsetRange range) {
        String objectName =
                Objects.requireNonNull(log.getRemoteHead()).entry().key().formatName();
        nextOffset = range.endOffset();
        var _ = directory
                .writeQuarantinedFile(
                        "%s_%d_%d_%d_discarded.remote"
                                .formatted(log.getPartitionId(), range.startOffset(), range.endOffset(), end.epoch()),
                        0,
                        StandardCharsets.US_ASCII.encode(objectName + "\n"))
                .whenComplete((_, _) -> loop.execute(this::copyBatches));
    }

    private ReadStatus readBatches(ByteBuf output) {
        return log.read(nextOffset, end.offset(), MAX_READ_BYTES, true, (source, index, length, endOffset) -> {
            output.writeBytes(source, index, length);
            RecordBatches.visitBatches(source, index, index + length, nextOffset, endOffset, this::recordTransaction);
            nextOffset = endOffset;
        });
    }

    private boolean recordTransaction(ByteBuf source, int index) {
        long firstOffset = RecordBatches.isControl(source, index)
                ? ControlBatches.getFirstOffset(source, index)
                : ControlBatches.NO_OFFSET;
        if (firstOffset >= 0 && firstOffset < startOffset) {
            splitTransactions.add(new OpenTransaction(RecordBatches.getProducerId(source, index), firstOffset));
        }
        return true;
    }
}
