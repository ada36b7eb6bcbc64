package io.runflat.controller.log;

import io.runflat.common.EventLoop;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Turns the records of one term into log entries.
 *
 * <p>A record takes effect in {@link #getState} at once, so the next decision does not wait for a commit. That is safe
 * because entries of a term commit in order, and nothing that depends on this state leaves the process before it has
 * committed. An entry holds the records of one or more whole events.
 */
public final class MetadataWriter {
    private static final int MAX_UNCOMMITTED_ENTRIES = 2;
    private static final int LARGE_BATCH_RECORDS = 10_000;

    private final long term;
    private final CommittedMetadata committed;
    private final MetadataLog log;
    private final EventLoop loop;
    private final MetadataState state;
    private List<MetadataRecord> batch = new ArrayList<>();
    private long appendedVersion;
    private long recordCount;
    private boolean entryRequired;
    private boolean closed;

    public MetadataWriter(long term, CommittedMetadata committed, MetadataLog log, EventLoop loop) {
        this.term = term;
        this.committed = committed;
        this.log = log;
        this.loop = loop;
        this.state = MetadataState.create(committed.getState().createRecords());
        this.appendedVersion = committed.getVersion();
    }

    /** The metadata including uncommitted records. Changed only by {@link #writeRecord}. */
    public MetadataState getState() {
        return state;
    }

    public void writeRecord(MetadataRecord record) {
        state.applyRecord(record);
        advanceVersion();
        batch.add(record);
        recordCount++;
    }

    /** Gives the current event a version of its own, even if it writes no record. */
    public void advanceVersion() {
        if (!entryRequired) {
            entryRequired = true;
            loop.execute(this::flushBatch);
        }
    }

    /** Appends the batch, unless it is small and can grow while earlier entries commit. Call between events. */
    public void flushBatch() {
        boolean hasCapacity = appendedVersion - committed.getVersion() < MAX_UNCOMMITTED_ENTRIES;
        if (!closed && entryRequired && (hasCapacity || isBatchLarge())) {
            byte[] entry = CommittedMetadata.encodeEntry(state.getClusterVersion(), term, ++appendedVersion, batch);
            batch = new ArrayList<>();
            entryRequired = false;
            if (state.getClusterVersion() == 1) {
                log.appendVersion1(term, entry);
            } else {
                log.append(term, entry);
            }
        }
    }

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

    public long getCommittedIndex() {
        return committed.getPosition().index();
    }

    public void close() {
        closed = true;
    }

    /** See {@link MetadataLog#getMatchIndexes}. */
    public Map<Integer, Long> getMatchIndexes() {
        return log.getMatchIndexes();
    }
}
