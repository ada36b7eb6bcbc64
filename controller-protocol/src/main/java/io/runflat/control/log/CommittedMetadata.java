package io.runflat.control.log;

import io.runflat.common.MalformedDataException;
import io.runflat.common.codec.MessageCodec;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Defines the entries and snapshots of the metadata log, and replays them on controllers and brokers. Single-threaded.
 */
public final class CommittedMetadata {
    private static final MessageCodec<Header> HEADER_CODEC = MessageCodec.create(Header.class);
    private static final MessageCodec<Entry> ENTRY_CODEC = MessageCodec.create(Entry.class);
    private static final MessageCodec<Snapshot> SNAPSHOT_CODEC = MessageCodec.create(Snapshot.class);

    /**
     * The start of an entry and of a snapshot, in every release. {@code formatVersion} is the cluster version, so a
     * node that does not support it applies nothing that it could misread.
     */
    private record Header(int formatVersion) {}

    /**
     * The changes from {@code version - 1} to {@code version}, computed by the leader of {@code term}.
     *
     * @param origin present from cluster version 3
     */
    private record Entry(
            int formatVersion,
            long term,
            long version,
            List<MetadataRecord> records,
            @Nullable Origin origin) {}

    /**
     * Where an entry belongs in the {@link MetadataHistory}.
     *
     * @param committedVersion what the leader had committed when it computed the entry
     * @param acceptedLossVersion if above the history's, the entry accepts that loss and raises the version above it
     * @param adminConnectionId for brokers of release 0.3.0: the connection of all {@code adminChanges}, or null
     * @param adminChanges null if there are none, and from controllers of release 0.3.0
     * @param witnessedVersion the leader's when it computed the entry; from cluster version 4
     */
    record Origin(
            int branchId,
            long committedVersion,
            long acceptedLossVersion,
            @Nullable Long adminConnectionId,
            @Nullable List<AdminChange> adminChanges,
            @Nullable Long witnessedVersion) {}

    /**
     * @param history present from cluster version 3
     * @param witnesses present from cluster version 4
     */
    private record Snapshot(
            int formatVersion,
            long version,
            List<MetadataRecord> records,
            @Nullable MetadataHistory history,
            @Nullable WitnessState witnesses) {}

    private record ProposedEntry(Entry entry, byte[] bytes) {}

    private final Predicate<Class<?>> isSkipped;
    private final Queue<ProposedEntry> proposedEntries = new ArrayDeque<>();
    private MetadataState state = new MetadataState();
    private long version;
    private long provenCommittedVersion;
    private MetadataHistory history = MetadataHistory.EMPTY;
    private WitnessState witnesses = new WitnessState(0, List.of());
    private Position position = Position.NONE;
    private Consumer<AdminChange> adminChangeListener = _ -> {};

    public CommittedMetadata() {
        this(_ -> false);
    }

    private CommittedMetadata(Predicate<Class<?>> isSkipped) {
        this.isSkipped = isSkipped;
    }

    /**
     * Returns an instance that serves only {@link #createSummary}. It decodes no other records, so that a summary takes
     * neither a second copy of the metadata nor the time of an election.
     */
    public static CommittedMetadata createForSummary() {
        return new CommittedMetadata(type -> MetadataRecord.class.isAssignableFrom(type)
                && type != MetadataRecord.Formation.class
                && type != MetadataRecord.VoterSet.class
                && type != MetadataRecord.Broker.class
                && type != MetadataRecord.BrokerRemoval.class);
    }

    /** {@code listener} gets each admin change. A snapshot counts as a change of unknown resources. */
    public void setAdminChangeListener(Consumer<AdminChange> listener) {
        adminChangeListener = listener;
    }

    public static byte[] encodeEntry(int clusterVersion, long term, long version, List<MetadataRecord> records) {
        return encodeEntry(clusterVersion, term, version, records, null);
    }

    static byte[] encodeEntry(
            int clusterVersion, long term, long version, List<MetadataRecord> records, @Nullable Origin origin) {
        return ENTRY_CODEC.encode(new Entry(clusterVersion, term, version, records, origin));
    }

    /**
     * Encodes an entry of this process and retains its records until the commit. This state then shares them with the
     * writer's, whereas decoding would double the leader's heap.
     */
    byte[] proposeEntry(
            int clusterVersion, long term, long entryVersion, List<MetadataRecord> records, @Nullable Origin origin) {
        Entry entry = new Entry(clusterVersion, term, entryVersion, records, origin);
        byte[] bytes = ENTRY_CODEC.encode(entry);
        proposedEntries.add(new ProposedEntry(entry, bytes));
        return bytes;
    }

    /** Returns the encoded size of the proposed entries that have not committed. */
    long getProposedBytes() {
        return proposedEntries.stream()
                .mapToLong(proposed -> proposed.bytes().length)
                .sum();
    }

    void clearProposedEntries() {
        proposedEntries.clear();
    }

    private Entry resolveEntry(byte[] bytes) {
        ProposedEntry proposed = proposedEntries.poll();
        if (proposed != null && Arrays.equals(proposed.bytes(), bytes)) {
            return proposed.entry();
        }
        clearProposedEntries();
        return ENTRY_CODEC.decodePartially(requireKnownFormat(bytes), isSkipped);
    }

    /**
     * Returns false, and changes nothing, for an entry that was computed from another state. The term matters because
     * two leaders may each have computed an entry with the same version.
     */
    public boolean applyEntry(Position entryPosition, byte[] bytes) {
        return applyEntry(entryPosition, bytes, state::applyRecord, this::listBrokerIds);
    }

    private boolean applyEntry(
            Position entryPosition,
            byte[] bytes,
            Consumer<MetadataRecord> applyRecord,
            Supplier<List<Integer>> listBrokerIds) {
        Entry entry = resolveEntry(bytes);
        if (entry.term() != entryPosition.term() || entry.version() != version + 1) {
            return false;
        }
        WitnessState.BrokerSet previousBrokers = new WitnessState.BrokerSet(version, listBrokerIds.get());
        entry.records().forEach(applyRecord);
        version = entry.version();
        position = entryPosition;
        // No leader writes a second entry before the formation has committed.
        provenCommittedVersion = Math.max(provenCommittedVersion, Math.min(1, version - 1));
        if (entry.origin() != null) {
            applyOrigin(entry.term(), entry.origin());
        }
        if (!listBrokerIds.get().equals(previousBrokers.brokerIds())) {
            witnesses = witnesses.addFormerBrokers(previousBrokers);
        }
        Long witnessedVersion = entry.origin() == null ? null : entry.origin().witnessedVersion();
        raiseWitnessedVersion(Objects.requireNonNullElse(witnessedVersion, version));
        return true;
    }

    private List<Integer> listBrokerIds() {
        return state.getBrokers().stream().map(BrokerInfo::id).toList();
    }

    /**
     * Returns the highest version that may take effect; see {@link WitnessState}. On a broker, it can be ahead of
     * {@link #getVersion}.
     */
    public long getWitnessedVersion() {
        return witnesses.version();
    }

    public void raiseWitnessedVersion(long witnessedVersion) {
        witnesses = witnesses.raiseVersion(witnessedVersion);
    }

    /** Raises the witnessed version as far as the version on the disks of each broker ID allows. */
    public void countBrokerWitnesses(IntToLongFunction getDurableVersion) {
        WitnessState.BrokerSet brokers = new WitnessState.BrokerSet(version, listBrokerIds());
        raiseWitnessedVersion(Math.min(version, witnesses.computeBrokerVersion(brokers, getDurableVersion)));
    }

    /**
     * Describes the log that continues the committed {@code prefix} with {@code entries} and ends at
     * {@code endPosition}.
     */
    public static LogSummary extendSummary(
            LogSummary prefix, SequencedMap<Position, byte[]> entries, Position endPosition) {
        CommittedMetadata metadata = createForSummary();
        metadata.version = prefix.version();
        metadata.history = prefix.history();
        if (prefix.voterSet() != null) {
            metadata.state.applyRecord(prefix.voterSet());
        }
        Set<Integer> brokerIds = new TreeSet<>(prefix.brokerIds());
        Consumer<MetadataRecord> applyRecord = record -> {
            switch (record) {
                case MetadataRecord.Broker broker -> brokerIds.add(broker.info().id());
                case MetadataRecord.BrokerRemoval removal -> brokerIds.remove(removal.brokerId());
                default -> metadata.state.applyRecord(record);
            }
        };
        entries.forEach((entryPosition, bytes) ->
                metadata.applyEntry(entryPosition, bytes, applyRecord, () -> List.copyOf(brokerIds)));
        long committedVersion = Math.max(prefix.committedVersion(), metadata.provenCommittedVersion);
        return new LogSummary(
                prefix.version() == 0 ? metadata.state.getFormationId() : prefix.formationId(),
                endPosition,
                metadata.version,
                metadata.history,
                committedVersion,
                Math.max(prefix.commitTerm(), endPosition.term()),
                List.copyOf(brokerIds),
                prefix.unfencedBrokerIds(),
                metadata.witnesses.listFormerBrokerIds(committedVersion),
                metadata.state.findVoterSet());
    }

    private void applyOrigin(long term, Origin origin) {
        if (origin.adminChanges() != null) {
            origin.adminChanges().forEach(adminChangeListener);
        } else if (origin.adminConnectionId() != null) {
            adminChangeListener.accept(new AdminChange(origin.adminConnectionId(), 0, null));
        }
        provenCommittedVersion = Math.max(provenCommittedVersion, origin.committedVersion());
        history = history.addEntry(term, new VersionStamp(version, origin.branchId()));
        if (origin.acceptedLossVersion() > history.acceptedLossVersion()) {
            history = new MetadataHistory(history.branches(), origin.acceptedLossVersion());
            version = Math.max(version, origin.acceptedLossVersion() + 1);
        }
    }

    public void loadSnapshot(Position snapshotPosition, byte[] bytes) {
        clearProposedEntries();
        Snapshot snapshot = SNAPSHOT_CODEC.decodePartially(requireKnownFormat(bytes), isSkipped);
        state = MetadataState.create(snapshot.records());
        version = snapshot.version();
        provenCommittedVersion = version;
        history = Objects.requireNonNullElse(snapshot.history(), MetadataHistory.EMPTY);
        witnesses = Objects.requireNonNullElse(snapshot.witnesses(), new WitnessState(version, List.of()))
                .raiseVersion(witnesses.version());
        position = snapshotPosition;
        adminChangeListener.accept(new AdminChange(AdminChange.UNKNOWN_CONNECTION_ID, 0, null));
    }

    public byte[] createSnapshot() {
        return SNAPSHOT_CODEC.encode(new Snapshot(
                state.getClusterVersion(),
                version,
                state.createRecords(),
                history.branches().isEmpty() ? null : history,
                state.getClusterVersion() >= ClusterVersion.WITNESSED_DECISIONS ? witnesses : null));
    }

    public ClusterImage createImage() {
        return state.createImage(version);
    }

    /** For reading only. {@link #loadSnapshot} replaces the instance. */
    public MetadataState getState() {
        return state;
    }

    /** Describes this state as a log up to {@code endPosition}; see {@link LogSummary} for the other parameters. */
    public LogSummary createSummary(Position endPosition, long committedVersion, long commitTerm) {
        return new LogSummary(
                state.getFormationId(),
                endPosition,
                version,
                history,
                committedVersion,
                commitTerm,
                listBrokerIds(),
                state.getBrokers().stream()
                        .filter(broker -> !broker.fenced())
                        .map(BrokerInfo::id)
                        .toList(),
                witnesses.listFormerBrokerIds(committedVersion),
                state.findVoterSet());
    }

    /** For the replay of a log whose tail may be uncommitted: the highest version that its content proves committed. */
    public long getProvenCommittedVersion() {
        return provenCommittedVersion;
    }

    public MetadataHistory getHistory() {
        return history;
    }

    public VersionStamp getStamp() {
        return history.getStamp(version);
    }

    /** Increases by one with each applied entry, and by more with an accepted loss. */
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
