package io.runflat.control.log;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns the records of one term into log entries.
 *
 * <p>A record takes effect in {@link #getState} at once, so the next decision does not wait for a commit. That is safe
 * because entries of a term commit in order, and nothing that depends on this state leaves the process before it has
 * committed. An entry holds the records of one or more whole events, and only the last record of each partition. Its
 * size is therefore bounded by that of the metadata, however many brokers fail while it is open.
 */
public final class MetadataWriter {
    private static final int MAX_UNCOMMITTED_ENTRIES = 2;
    private static final long MAX_UNCOMMITTED_BYTES = 4 << 20;
    private static final int LARGE_BATCH_RECORDS = 10_000;

    private final long term;
    private final int branchId;
    private final CommittedMetadata committed;
    private final MetadataLog log;
    private final EventLoop loop;
    private final MetadataState state;
    private List<MetadataRecord> batch = new ArrayList<>();
    private Map<PartitionId, Integer> batchIndexesByPartition = new HashMap<>();
    private long appendedVersion;
    private MetadataHistory history;
    private long recordCount;
    private boolean entryRequired;
    private long changeCount;
    private List<AdminChange> adminChanges = new ArrayList<>();
    private @Nullable Consumer<MetadataRecord> observer;
    private boolean closed;

    /** {@code branchId} must be the same for all writers of {@code term}. */
    public MetadataWriter(long term, int branchId, CommittedMetadata committed, MetadataLog log, EventLoop loop) {
        this.term = term;
        this.branchId = branchId;
        this.history = committed.getHistory();
        this.committed = committed;
        this.log = log;
        this.loop = loop;
        this.state = committed.getState().createCopy();
        this.appendedVersion = committed.getVersion();
        committed.clearProposedEntries();
    }

    /** The metadata including uncommitted records. Changed only by {@link #writeRecord}. */
    public MetadataState getState() {
        return state;
    }

    public void writeRecord(MetadataRecord record) {
        if (observer != null) {
            observer.accept(record);
        }
        state.applyRecord(record);
        advanceVersion();
        // The earlier index keeps the new partitions of a topic in ascending order.
        Integer earlierIndex = record instanceof MetadataRecord.Partition partition
                ? batchIndexesByPartition.putIfAbsent(partition.id(), batch.size())
                : null;
        if (earlierIndex == null) {
            batch.add(record);
        } else {
            batch.set(earlierIndex, record);
        }
        recordCount++;
    }

    /** Runs {@code action}, and passes each record that it writes to {@code recordObserver} before applying it. */
    public <R> R observeRecords(Consumer<MetadataRecord> recordObserver, Supplier<R> action) {
        observer = recordObserver;
        try {
            return action.get();
        } finally {
            observer = null;
        }
    }

    /** Gives the current event a version of its own, even if it writes no record. */
    public void advanceVersion() {
        changeCount++;
        if (!entryRequired) {
            entryRequired = true;
            loop.execute(this::flushBatch);
        }
    }

    /** Tells the brokers that the current entry applies an admin request. */
    public void addAdminChange(AdminChange change) {
        adminChanges.add(change);
    }

    /** Adds an entry, by which a recovered log proves the current commits; see {@link LogSummary#conflictsWith}. */
    public void recordCommittedVersion() {
        advanceVersion();
    }

    /**
     * Appends the batch, unless it is small and can grow while earlier entries commit, or those have reached
     * {@link #MAX_UNCOMMITTED_BYTES}. Call between events.
     */
    public void flushBatch() {
        boolean hasCapacity = appendedVersion - committed.getVersion() < MAX_UNCOMMITTED_ENTRIES;
        if (!closed
                && entryRequired
                && (hasCapacity || isBatchLarge())
                && committed.getProposedBytes() < MAX_UNCOMMITTED_BYTES) {
            appendBatch(/* acceptedLossVersion= */ 0);
        }
    }

    /**
     * Appends the batch as the entry that accepts the loss of the versions up to {@code version}, and closes this
     * writer.
     */
    public void acceptLoss(long version) {
        appendBatch(version);
        close();
    }

    private void appendBatch(long acceptedLossVersion) {
        appendedVersion++;
        CommittedMetadata.Origin origin = new CommittedMetadata.Origin(
                branchId,
                committed.getVersion(),
                acceptedLossVersion,
                findAdminConnectionId(),
                adminChanges.isEmpty() ? null : adminChanges,
                state.getClusterVersion() >= ClusterVersion.WITNESSED_DECISIONS ? getWitnessedVersion() : null);
        history = history.addEntry(term, new VersionStamp(appendedVersion, branchId));
        byte[] entry = committed.proposeEntry(state.getClusterVersion(), term, appendedVersion, batch, origin);
        batch = new ArrayList<>();
        batchIndexesByPartition = new HashMap<>();
        entryRequired = false;
        adminChanges = new ArrayList<>();
        log.append(term, entry);
    }

    private @Nullable Long findAdminConnectionId() {
        return adminChanges.stream()
                .map(AdminChange::connectionId)
                .reduce((first, second) -> first.equals(second) ? first : AdminChange.UNKNOWN_CONNECTION_ID)
                .orElse(null);
    }

    /** Returns whether the log, including the uncommitted entries of this writer, continues from {@code stamp}. */
    public boolean containsStamp(VersionStamp stamp) {
        return history.containsStamp(stamp, appendedVersion);
    }

    public boolean hasAcceptedLoss() {
        return history.acceptedLossVersion() > 0;
    }

    /** If this still holds after {@link #flushBatch}, optional work must wait for a commit. */
    public boolean isBatchLarge() {
        return batch.size() >= LARGE_BATCH_RECORDS;
    }

    public long getTerm() {
        return term;
    }

    /** The number of records written in this term. */
    public long getRecordCount() {
        return recordCount;
    }

    /** Like {@link #getRecordCount}, including the calls of {@link #advanceVersion}. */
    public long getChangeCount() {
        return changeCount;
    }

    public long getAppendedVersion() {
        return appendedVersion;
    }

    /** The version that will contain every record written so far. */
    public long getWrittenVersion() {
        return entryRequired ? appendedVersion + 1 : appendedVersion;
    }

    public long getCommittedVersion() {
        return committed.getVersion();
    }

    /** See {@link CommittedMetadata#getWitnessedVersion}. */
    public long getWitnessedVersion() {
        return committed.getWitnessedVersion();
    }

    public long getCommittedIndex() {
        return committed.getPosition().index();
    }

    public boolean isClosed() {
        return closed;
    }

    public void close() {
        closed = true;
    }

    /** See {@link MetadataLog#getSupportedClusterVersion}. */
    public int getSupportedClusterVersion() {
        return log.getSupportedClusterVersion();
    }

    /** See {@link MetadataLog#getMatchIndexes}. */
    public Map<Integer, Long> getMatchIndexes() {
        return log.getMatchIndexes();
    }
}
