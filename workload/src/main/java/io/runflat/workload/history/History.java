package io.runflat.workload.history;

import static io.runflat.workload.history.ViolationKind.CORRUPT_RECORD;
import static io.runflat.workload.history.ViolationKind.INVALID_OFFSET;
import static io.runflat.workload.history.ViolationKind.INVENTED_RECORD;
import static io.runflat.workload.history.ViolationKind.OFFSET_CONFLICT;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the clients of one run observed in its topic, which no other client may write to. Each observation is
 * checked as it arrives; {@link FinalChecks} holds the checks that need the whole history. Thread-safe.
 */
public final class History {
    public static final int MAX_PRODUCER_COUNT = OffsetTable.MAX_PRODUCER_COUNT;

    /**
     * @param payload null in a history from a release that had only random payloads
     * @param hasRetention whether the brokers may delete old records of the topic during the run
     */
    public record Settings(
            long runId,
            String topic,
            int partitionCount,
            int producerCount,
            int recordSize,
            @Nullable PayloadKind payload,
            boolean isIdempotent,
            boolean hasRetention,
            List<String> groupIds) {}

    record SentRecord(int producer, int partition, long sequence) {}

    final Queue<SentRecord> recordsWithoutOffset = new ConcurrentLinkedQueue<>();
    final List<AtomicLongArray> sentCounts;
    final List<OffsetTable> tables;

    /** Per partition, the highest offset before which a reader's gap was attributed to retention. */
    final AtomicLongArray assumedStartOffsets;

    private final Settings settings;
    private final RecordFormat format;
    private final List<ReadProgress> groups;
    private final Violations violations = new Violations();

    public History(Settings settings) {
        int partitionCount = settings.partitionCount();
        this.settings = settings;
        this.format = new RecordFormat(
                settings.runId(),
                settings.recordSize(),
                Objects.requireNonNullElse(settings.payload(), PayloadKind.random));
        this.sentCounts = Stream.generate(() -> new AtomicLongArray(partitionCount))
                .limit(settings.producerCount())
                .toList();
        this.tables = Stream.generate(OffsetTable::new).limit(partitionCount).toList();
        this.assumedStartOffsets = new AtomicLongArray(partitionCount);
        this.groups = settings.groupIds().stream()
                .map(groupId -> new ReadProgress(groupId, partitionCount))
                .toList();
    }

    public Settings getSettings() {
        return settings;
    }

    public RecordFormat getFormat() {
        return format;
    }

    public List<ReadProgress> getGroups() {
        return groups;
    }

    public Violations getViolations() {
        return violations;
    }

    /** Call before each send. Returns the record's sequence. */
    public long recordSend(int producer, int partition) {
        return sentCounts.get(producer).getAndIncrement(partition);
    }

    public void recordAcknowledgment(int producer, int partition, long sequence, long offset) {
        addObservation("an acknowledgment", partition, offset, OffsetTable.createEntry(producer, sequence, true));
    }

    /** For an idempotent retry that the broker recognized as a duplicate older than its last five batches. */
    public void recordAcknowledgmentWithoutOffset(int producer, int partition, long sequence) {
        recordsWithoutOffset.add(new SentRecord(producer, partition, sequence));
    }

    /** Returns whether the record is one that was sent, with the content that was sent. */
    boolean recordRead(
            String reader, int partition, long offset, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        if (key == null
                || value == null
                || !format.hasValidHeader(partition, key, value)
                || !wasSent(partition, value)) {
            violations.addViolation(
                    INVENTED_RECORD, partition, offset, reader + " read a key and header that were not sent there");
            return false;
        }
        int entry = OffsetTable.createEntry(RecordFormat.getProducer(value), RecordFormat.getSequence(value), false);
        if (!format.hasValidPayload(value)) {
            violations.addViolation(
                    CORRUPT_RECORD,
                    partition,
                    offset,
                    reader + " read " + OffsetTable.describeEntry(entry) + " with a changed payload");
            return false;
        }
        addObservation(reader, partition, offset, entry);
        return true;
    }

    private boolean wasSent(int partition, ByteBuffer value) {
        int producer = RecordFormat.getProducer(value);
        return producer >= 0
                && producer < settings.producerCount()
                && RecordFormat.getSequence(value) < sentCounts.get(producer).get(partition);
    }

    private void addObservation(String observer, int partition, long offset, int entry) {
        if (offset < 0 || offset > OffsetTable.MAX_OFFSET) {
            violations.addViolation(INVALID_OFFSET, partition, offset, "reported by " + observer);
            return;
        }
        int earlier = tables.get(partition).addObservation(offset, entry);
        if (earlier != OffsetTable.UNOBSERVED && !OffsetTable.isSameRecord(earlier, entry)) {
            violations.addViolation(
                    OFFSET_CONFLICT,
                    partition,
                    offset,
                    observer + " reported " + OffsetTable.describeEntry(entry) + " where "
                            + OffsetTable.describeEntry(earlier) + " was");
        }
    }
}
