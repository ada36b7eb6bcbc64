package io.runflat.metadata;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The result of applying a sequence of records. Owned by one thread, which shares it as {@link ClusterImage}s. */
public final class MetadataState {
    public static final long NO_FORMATION_ID = 0;

    /** Covers the largest CreateTopics request, and takes at most 4 MB of heap. */
    static final int MAX_DELETED_TOPIC_NAME_COUNT = 10_000;

    private final SortedMap<Integer, MetadataRecord.Broker> brokers = new TreeMap<>();
    private final Map<Integer, MetadataRecord.Broker> brokersById = new HashMap<>();
    private final SortedMap<TopicId, TopicState> topics = new TreeMap<>();
    private final Map<TopicId, TopicState> topicsById = new HashMap<>();
    private final Map<String, TopicState> topicsByName = new HashMap<>();
    private final SortedMap<String, MetadataRecord.TopicTombstone> tombstones = new TreeMap<>();
    private final Map<List<Integer>, MetadataRecord.ReplacedIsr> replacedIsrs = new LinkedHashMap<>();
    private final SequencedSet<String> deletedTopicNames = new LinkedHashSet<>();
    private final SecurityState security = new SecurityState();
    private MetadataRecord.Formation formation = new MetadataRecord.Formation(NO_FORMATION_ID, "");
    private BrokerOverrides overrides = BrokerOverrides.EMPTY;
    private RemoteStorageState remoteStorage = RemoteStorageState.EMPTY;
    private Placements placements = Placements.EMPTY;
    private Set<Integer> expectedBrokerIds = new TreeSet<>();
    private int clusterVersion = ClusterVersion.INITIAL;
    private int partitionCount;
    private int initialLeaderEpoch;
    private long nextProducerId;
    private MetadataRecord.ProducerIdBounds producerIdBounds = MetadataRecord.ProducerIdBounds.NONE;
    private MetadataRecord.@Nullable RunningTime runningTime;
    private MetadataRecord.@Nullable VoterSet voterSet;

    private @Nullable List<BrokerInfo> cachedBrokers;
    private @Nullable PartitionIndex partitionIndex;

    private long imageVersion = ClusterImage.EMPTY.version();
    private PSortedMap<TopicId, TopicInfo> imageTopics = TreePMap.empty();
    private PSortedMap<String, TopicInfo> imageTopicsByName = TreePMap.empty();
    private final Set<TopicId> topicsChangedSinceImage = new LinkedHashSet<>();

    public static MetadataState create(List<MetadataRecord> records) {
        MetadataState state = new MetadataState();
        records.forEach(state::applyRecord);
        return state;
    }

    public void applyRecord(MetadataRecord record) {
        switch (record) {
            case MetadataRecord.Formation newFormation -> {
                formation = newFormation;
                security.setFormationVersion(formation.clusterVersion());
            }
            case MetadataRecord.ClusterVersionChange change -> clusterVersion = change.clusterVersion();
            case MetadataRecord.Broker broker -> putBroker(broker);
            case MetadataRecord.ExpectedBrokers expected -> expectedBrokerIds = new TreeSet<>(expected.brokerIds());
            case MetadataRecord.BrokerConfig config ->
                overrides = overrides.replaceValues(config.brokerId(), config.values());
            case MetadataRecord.GroupConfig config ->
                overrides = overrides.replaceGroupValues(config.groupId(), config.values());
            case MetadataRecord.PinnedPartitions pinned -> placements = placements.withPins(pinned);
            case MetadataRecord.DirectoryTarget target ->
                placements = placements.withDirectoryTarget(target.partitionId(), target.brokerId(), target);
            case MetadataRecord.DirectoryTargetRemoval removal ->
                placements = placements.withDirectoryTarget(removal.partitionId(), removal.brokerId(), null);
            case MetadataRecord.BrokerRemoval removal -> removeBroker(removal.brokerId());
            case MetadataRecord.Topic topic -> putTopic(topic);
            case MetadataRecord.Partition partition -> putPartition(partition);
            case MetadataRecord.TopicRemoval removal -> removeTopic(removal.id());
            case MetadataRecord.TopicTombstone tombstone -> tombstones.put(tombstone.name(), tombstone);
            case MetadataRecord.TombstoneRemoval removal -> tombstones.remove(removal.name());
            case MetadataRecord.ReplacedIsr isr -> replacedIsrs.put(isr.brokerIds(), isr);
            case MetadataRecord.ReplacedIsrRemoval removal -> replacedIsrs.remove(removal.brokerIds());
            case MetadataRecord.InitialLeaderEpoch epoch -> applyInitialLeaderEpoch(epoch);
            case MetadataRecord.NextProducerId next -> nextProducerId = next.producerId();
            case MetadataRecord.ProducerIdBounds bounds -> producerIdBounds = bounds;
            case MetadataRecord.RunningTime time -> runningTime = time;
            case MetadataRecord.VoterSet voters -> voterSet = voters;
            case MetadataRecord.RemoteStoreIdentity identity ->
                remoteStorage = remoteStorage.withStoreId(identity.storeId());
            case MetadataRecord.RemoteTopicDeletion deletion -> remoteStorage = remoteStorage.withDeletion(deletion);
            case MetadataRecord.AclAddition addition -> security.addAcl(addition.acl());
            case MetadataRecord.AclRemoval removal -> security.removeAcl(removal.acl());
            case MetadataRecord.Credential change -> security.setCredential(change.key(), change.credential());
            case MetadataRecord.BootstrapUser user -> security.addBootstrapUser(user.name());
            case MetadataRecord.Quota change -> security.setQuota(change.key(), change.rate());
        }
    }

    private void putBroker(MetadataRecord.Broker broker) {
        brokers.put(broker.info().id(), broker);
        brokersById.put(broker.info().id(), broker);
        cachedBrokers = null;
        expectedBrokerIds.remove(broker.info().id());
    }

    private void removeBroker(int brokerId) {
        brokers.remove(brokerId);
        brokersById.remove(brokerId);
        cachedBrokers = null;
        overrides = overrides.replaceValues(brokerId, Map.of());
    }

    private void putTopic(MetadataRecord.Topic record) {
        TopicState topic = topics.computeIfAbsent(
                record.id(), id -> new TopicState(id, record.name(), record.config(), record.creation()));
        topicsById.put(topic.getId(), topic);
        deletedTopicNames.remove(record.name());
        topic.setConfig(record.config());
        topicsByName.put(topic.getName(), topic);
        topicsChangedSinceImage.add(topic.getId());
    }

    private void putPartition(MetadataRecord.Partition record) {
        TopicState topic = getTopic(record.id().topicId());
        PartitionInfo previous = topic.setPartition(record.id().index(), record.info());
        if (previous == null) {
            partitionCount++;
        }
        if (partitionIndex != null) {
            partitionIndex.replacePartition(topic, record.id().index(), previous, record.info());
        }
        topicsChangedSinceImage.add(topic.getId());
    }

    private void removeTopic(TopicId topicId) {
        TopicState topic = getTopic(topicId);
        topics.remove(topicId);
        topicsById.remove(topicId);
        placements = placements.withoutTopic(topicId);
        topicsByName.remove(topic.getName());
        partitionCount -= topic.getPartitions().size();
        if (partitionIndex != null) {
            partitionIndex.removeTopic(topic);
        }
        if (imageTopics.containsKey(topicId)) {
            topicsChangedSinceImage.add(topicId);
        } else {
            topicsChangedSinceImage.remove(topicId);
        }
    }

    private void applyInitialLeaderEpoch(MetadataRecord.InitialLeaderEpoch record) {
        initialLeaderEpoch = record.leaderEpoch();
        if (record.deletedTopicName() != null) {
            deletedTopicNames.addLast(record.deletedTopicName());
        }
        if (deletedTopicNames.size() > MAX_DELETED_TOPIC_NAME_COUNT) {
            deletedTopicNames.removeFirst();
        }
    }

    /** Returns the records from which {@link #create} rebuilds this state. */
    public List<MetadataRecord> createRecords() {
        return createRecords(/* includesPartitions= */ true);
    }

    /** Equals {@code create(createRecords())}, but copies the partitions of a topic at once. */
    public MetadataState createCopy() {
        MetadataState copy = create(createRecords(/* includesPartitions= */ false));
        topics.values().forEach(topic -> copy.getTopic(topic.getId()).addPartitions(topic.getPartitions()));
        copy.partitionCount = partitionCount;
        return copy;
    }

    private List<MetadataRecord> createRecords(boolean includesPartitions) {
        List<MetadataRecord> records = new ArrayList<>();
        records.add(formation);
        if (clusterVersion > ClusterVersion.INITIAL) {
            records.add(new MetadataRecord.ClusterVersionChange(clusterVersion));
        }
        records.add(new MetadataRecord.InitialLeaderEpoch(initialLeaderEpoch));
        records.add(new MetadataRecord.NextProducerId(nextProducerId));
        if (!producerIdBounds.equals(MetadataRecord.ProducerIdBounds.NONE)) {
            records.add(producerIdBounds);
        }
        if (runningTime != null) {
            records.add(runningTime);
        }
        if (voterSet != null) {
            records.add(voterSet);
        }
        records.addAll(brokers.values());
        if (!expectedBrokerIds.isEmpty()) {
            records.add(new MetadataRecord.ExpectedBrokers(getExpectedBrokerIds()));
        }
        overrides.valuesByBroker().forEach((id, values) -> records.add(new MetadataRecord.BrokerConfig(id, values)));
        overrides.valuesByGroup().forEach((id, values) -> records.add(new MetadataRecord.GroupConfig(id, values)));
        records.addAll(security.createRecords());
        records.addAll(remoteStorage.createRecords());
        records.addAll(tombstones.values());
        records.addAll(replacedIsrs.values());
        deletedTopicNames.forEach(name -> records.add(new MetadataRecord.InitialLeaderEpoch(initialLeaderEpoch, name)));
        for (TopicState topic : topics.values()) {
            records.add(topic.createRecord(topic.getConfig()));
        }
        if (includesPartitions) {
            forEachPartition((id, partition) -> records.add(new MetadataRecord.Partition(id, partition)));
        }
        records.addAll(placements.pins().values());
        placements.streamDirectoryTargets().forEach(records::add);
        return records;
    }

    /**
     * Takes time in proportion to the brokers and to the changed topics. The rest is shared with the previous image.
     */
    public ClusterImage createImage(long version) {
        SortedMap<Integer, BrokerInfo> brokerInfos = new TreeMap<>();
        brokers.forEach((id, broker) -> brokerInfos.put(id, broker.info()));
        var changes = new ClusterImage.Changes(imageVersion, List.copyOf(topicsChangedSinceImage));
        changes.topicIds().forEach(this::updateImageTopic);
        topicsChangedSinceImage.clear();
        imageVersion = version;
        return new ClusterImage(
                getFormationId(),
                version,
                Collections.unmodifiableSortedMap(brokerInfos),
                imageTopics,
                imageTopicsByName,
                security.createImage(),
                overrides,
                Collections.unmodifiableSortedMap(new TreeMap<>(tombstones)),
                clusterVersion,
                remoteStorage,
                placements,
                producerIdBounds,
                changes);
    }

    /** For rare calls: the topics that {@link #createImage} retains would keep every replaced partition on the heap. */
    public ClusterImage createTransientImage(long version) {
        ClusterImage image = createImage(version);
        imageVersion = ClusterImage.EMPTY.version();
        imageTopics = TreePMap.empty();
        imageTopicsByName = TreePMap.empty();
        topicsChangedSinceImage.addAll(topics.keySet());
        return image;
    }

    private void updateImageTopic(TopicId topicId) {
        TopicState topic = topicsById.get(topicId);
        if (topic != null) {
            imageTopics = imageTopics.plus(topicId, topic.getInfo());
            imageTopicsByName = imageTopicsByName.plus(topic.getName(), topic.getInfo());
            return;
        }
        String name = Objects.requireNonNull(imageTopics.get(topicId)).name();
        imageTopics = imageTopics.minus(topicId);
        if (!topicsByName.containsKey(name)) {
            imageTopicsByName = imageTopicsByName.minus(name);
        }
    }

    /** The first call builds the index, so only the state of an active controller has one. */
    public PartitionIndex getPartitionIndex() {
        if (partitionIndex == null) {
            partitionIndex = new PartitionIndex(topics.values());
        }
        return partitionIndex;
    }

    public long getFormationId() {
        return formation.formationId();
    }

    public String getClusterId() {
        return formation.clusterId();
    }

    public int getClusterVersion() {
        return clusterVersion;
    }

    public SecurityState getSecurity() {
        return security;
    }

    public BrokerOverrides getBrokerOverrides() {
        return overrides;
    }

    public RemoteStorageState getRemoteStorage() {
        return remoteStorage;
    }

    public Placements getPlacements() {
        return placements;
    }

    public int getInitialLeaderEpoch() {
        return initialLeaderEpoch;
    }

    public long getNextProducerId() {
        return nextProducerId;
    }

    public MetadataRecord.ProducerIdBounds getProducerIdBounds() {
        return producerIdBounds;
    }

    public MetadataRecord.@Nullable RunningTime findRunningTime() {
        return runningTime;
    }

    /** Returns null until the first change of the configured voters. */
    public MetadataRecord.@Nullable VoterSet findVoterSet() {
        return voterSet;
    }

    public int getPartitionCount() {
        return partitionCount;
    }

    /** Returns an immutable list in ascending order of ID. */
    public List<BrokerInfo> getBrokers() {
        if (cachedBrokers == null) {
            cachedBrokers =
                    brokers.values().stream().map(MetadataRecord.Broker::info).toList();
        }
        return cachedBrokers;
    }

    /** See {@link MetadataRecord.ExpectedBrokers}. */
    public List<Integer> getExpectedBrokerIds() {
        return List.copyOf(expectedBrokerIds);
    }

    public MetadataRecord.@Nullable Broker findRegistration(int brokerId) {
        return brokersById.get(brokerId);
    }

    /** Returns a broker other than {@code brokerId} that has registered the directory, now or earlier. */
    public Optional<BrokerInfo> findOtherOwner(DirectoryId directoryId, int brokerId) {
        return getBrokers().stream()
                .filter(broker -> broker.id() != brokerId)
                .filter(broker -> Stream.concat(
                                broker.directories().stream(),
                                getRegistration(broker.id()).retiredDirectories().stream())
                        .anyMatch(directory -> directory.id().equals(directoryId)))
                .findFirst();
    }

    public MetadataRecord.Broker getRegistration(int brokerId) {
        return Objects.requireNonNull(brokersById.get(brokerId), "Broker is not registered");
    }

    public @Nullable BrokerInfo findBroker(int brokerId) {
        MetadataRecord.Broker broker = brokersById.get(brokerId);
        return broker == null ? null : broker.info();
    }

    public BrokerInfo getBroker(int brokerId) {
        return getRegistration(brokerId).info();
    }

    public Collection<TopicState> getTopics() {
        return Collections.unmodifiableCollection(topics.values());
    }

    public Collection<MetadataRecord.TopicTombstone> getTombstones() {
        return Collections.unmodifiableCollection(tombstones.values());
    }

    public Map<List<Integer>, MetadataRecord.ReplacedIsr> getReplacedIsrs() {
        return Collections.unmodifiableMap(replacedIsrs);
    }

    public boolean hasDeletedTopicName(String name) {
        return deletedTopicNames.contains(name);
    }

    public @Nullable TopicState findTopic(TopicId topicId) {
        return topicsById.get(topicId);
    }

    public @Nullable TopicState findTopic(String name) {
        return topicsByName.get(name);
    }

    public TopicState getTopic(TopicId topicId) {
        return Objects.requireNonNull(topicsById.get(topicId), "Topic does not exist");
    }

    public @Nullable PartitionInfo findPartition(PartitionId partitionId) {
        TopicState topic = topicsById.get(partitionId.topicId());
        int index = partitionId.index();
        return topic == null || index < 0 || index >= topic.getPartitions().size()
                ? null
                : topic.getPartitions().get(index);
    }

    /** Visits the partitions in ascending order of ID. {@code visitor} may replace the visited partition. */
    public void forEachPartition(BiConsumer<PartitionId, PartitionInfo> visitor) {
        for (TopicState topic : topics.values()) {
            List<PartitionInfo> partitions = topic.getPartitions();
            for (int index = 0; index < partitions.size(); index++) {
                visitor.accept(new PartitionId(topic.getId(), index), partitions.get(index));
            }
        }
    }
}
