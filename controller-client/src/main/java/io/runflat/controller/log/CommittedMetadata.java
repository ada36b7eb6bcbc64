package io.runflat.controller.log;

import io.runflat.common.MalformedDataException;
import io.runflat.common.codec.MessageCodec;
import io.runflat.controller.log.MetadataLog.Position;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.List;

/** Defines the entries and snapshots of the metadata log, and replays them on controllers and brokers. Single-threaded. */
public final class CommittedMetadata {
    private static final MessageCodec<Header> HEADER_CODEC = MessageCodec.create(Header.class);
    private static final MessageCodec<Entry> ENTRY_CODEC = MessageCodec.create(Entry.class);
    private static final MessageCodec<Snapshot> SNAPSHOT_CODEC = MessageCodec.create(Snapshot.class);

    /**
     * The start of an entry and of a snapshot, in every release. {@code formatVersion} is the cluster version, so a node
     * that does not support it applies nothing that it could misread.
     */
    private record Header(int formatVersion) {}

    /** The changes from {@code version - 1} to {@code version}, computed by the leader of {@code term}. */
    private record Entry(int formatVersion, long term, long version, List<MetadataRecord> records) {}

    private record Snapshot(int formatVersion, long version, List<MetadataRecord> records) {}

    private MetadataState state = new MetadataState();
    private long version;
    private Position position = Position.NONE;

    public static byte[] encodeEntry(int clusterVersion, long term, long version, List<MetadataRecord> records) {
        return ENTRY_CODEC.encode(new Entry(clusterVersion, term, version, records));
    }

    /**
     * Returns false, and changes nothing, for an entry that was computed from another state. The term matters because
     * two leaders may each have computed an entry with the same version.
     */
    public boolean applyEntry(Position entryPosition, byte[] bytes) {
        Entry entry = ENTRY_CODEC.decode(requireKnownFormat(bytes));
        if (entry.term() != entryPosition.term() || entry.version() != version + 1) {
            return false;
        }
        entry.records().forEach(state::applyRecord);
        version = entry.version();
        position = entryPosition;
        return true;
    }

    public void loadSnapshot(Position snapshotPosition, byte[] bytes) {
        Snapshot snapshot = SNAPSHOT_CODEC.decode(requireKnownFormat(bytes));
        state = MetadataState.create(snapshot.records());
        version = snapshot.version();
        position = snapshotPosition;
    }

    public byte[] createSnapshot() {
        return SNAPSHOT_CODEC.encode(new Snapshot(state.getClusterVersion(), version, state.createRecords()));
    }

    public ClusterImage createImage() {
        return state.createImage(version);
    }

    /** For reading only. {@link #loadSnapshot} replaces the instance. */
    public MetadataState getState() {
        return state;
    }

    /** The number of applied entries since the formation. */
    public long getVersion() {
        return version;
    }

    public Position getPosition() {
        return position;
    }

    private static byte[] requireKnownFormat(byte[] bytes) {
        int formatVersion = HEADER_CODEC.decode(bytes).formatVersion();
        if (formatVersion > ClusterVersion.LATEST) {
            throw new MalformedDataException("The cluster's metadata has format version " + formatVersion
                    + ", but this release reads up to " + ClusterVersion.LATEST + "; upgrade this node");
        }
        return bytes;
    }
}
