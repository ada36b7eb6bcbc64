package io.runflat.controller.service;

import io.runflat.common.CodeProbes;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerMessage.LogItem;
import io.runflat.metadata.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the latest committed entries, so that a subscriber needs a snapshot only when it starts or is far behind. */
public final class MetadataFeed {
    /** Only a single item may exceed this size in a result of {@link #readItems}. */
    static final int MAX_UPDATE_BYTES = 64 * 1024;

    private static final long MAX_RETAINED_BYTES = 16 * 1024 * 1024;
    private static final int MAX_RETAINED_ENTRIES = 10_000;

    /** Brokers that start together share one encoded snapshot until it is this many versions old. */
    private static final long MAX_SNAPSHOT_AGE = 100;

    private final CommittedMetadata committed;
    private final NavigableMap<Long, LogItem> entriesByVersion = new TreeMap<>();
    private long retainedBytes;
    private @Nullable LogItem snapshot;

    public MetadataFeed(CommittedMetadata committed) {
        this.committed = committed;
    }

    /** Adds the entry that was just applied. */
    public void addEntry(byte[] entry) {
        while (retainedBytes > MAX_RETAINED_BYTES || entriesByVersion.size() >= MAX_RETAINED_ENTRIES) {
            retainedBytes -= entriesByVersion.pollFirstEntry().getValue().bytes().length;
        }
        long version = committed.getVersion();
        entriesByVersion.put(version, new LogItem(committed.getPosition(), version, false, entry));
        retainedBytes += entry.length;
        if (snapshot != null
                && (version - snapshot.version() > MAX_SNAPSHOT_AGE
                        || !entriesByVersion.containsKey(snapshot.version() + 1))) {
            snapshot = null;
        }
    }

    /** Called when a snapshot has replaced the committed metadata. */
    public void clearEntries() {
        entriesByVersion.clear();
        retainedBytes = 0;
        snapshot = null;
    }

    @SuppressWarnings("ReferenceEquality") // The question is whether this instance occupies additional memory.
    boolean retainsItem(LogItem item) {
        return item == snapshot || item == entriesByVersion.get(item.version());
    }

    /** Returns 0 below cluster version 4, where subscribers apply each entry at once. */
    long getWitnessedVersion() {
        return committed.getState().getClusterVersion() >= ClusterVersion.WITNESSED_DECISIONS
                ? committed.getWitnessedVersion()
                : 0;
    }

    /** Returns the next items for {@code subscription}: none if it is up to date, ahead, or of another formation. */
    List<LogItem> readItems(ClientMessage.Subscription subscription) {
        long version = subscription.version();
        if (version >= committed.getVersion()
                || subscription.formationId() != committed.getState().getFormationId()) {
            return List.of();
        }
        if (version == 0 || !entriesByVersion.containsKey(version + 1)) {
            if (version > 0) {
                CodeProbes.recordHit("controller.snapshot_for_lagging_broker");
            }
            if (snapshot == null) {
                snapshot =
                        new LogItem(committed.getPosition(), committed.getVersion(), true, committed.createSnapshot());
            }
            return List.of(snapshot);
        }
        List<LogItem> items = new ArrayList<>();
        long sizeBytes = 0;
        for (LogItem entry : entriesByVersion.tailMap(version, false).values()) {
            sizeBytes += entry.bytes().length;
            if (sizeBytes > MAX_UPDATE_BYTES && !items.isEmpty()) {
                break;
            }
            items.add(entry);
        }
        return items;
    }
}
