package io.runflat.controller.audit;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.common.audit.AuditEvent;
import io.runflat.common.audit.AuditLog;
import io.runflat.common.audit.Caller;
import io.runflat.common.audit.RecordComponents;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicSetting;
import io.runflat.metadata.TopicState;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ScramCredential;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the old and new values of each resource that an admin request changes. It observes the written records, so it
 * needs no knowledge of the request. It does not wait for the commit, which can complete after this node has crashed.
 */
public final class ChangeAuditor {
    /** {@code value} is null while the resource does not exist. */
    private record Resource(String type, Object name, Supplier<@Nullable Object> value) {}

    private record Change(Resource resource, @Nullable Object oldValue) {}

    private record TopicValue(TopicId id, int partitionCount, int replicationFactor, TopicConfig config) {}

    private final MetadataState state;

    /** By the type and name of the resource. */
    private final Map<List<Object>, Change> changes = new LinkedHashMap<>();

    private final List<MetadataRecord> otherRecords = new ArrayList<>();

    private ChangeAuditor(MetadataState state) {
        this.state = state;
    }

    /**
     * Returns the result of {@code handler}, which applies {@code request}.
     *
     * @param client null unless {@code peer} is a broker that forwards the request
     */
    public static <R> R auditChanges(
            MetadataWriter writer,
            @Nullable Caller client,
            Caller peer,
            ControllerRequest<?> request,
            Supplier<R> handler) {
        if (client == null && AuditedResponder.isInternal(request)) {
            return handler.get();
        }
        Caller caller = Objects.requireNonNullElse(client, peer);
        ChangeAuditor auditor = new ChangeAuditor(writer.getState());
        R result = writer.observeRecords(auditor::observeRecord, handler);
        auditor.recordChanges(() -> new AuditEvent("change", caller)
                .addField("api", AuditedResponder.getApiName(request))
                .addField("outcome", "accepted")
                .addField("metadataVersion", writer.getWrittenVersion()));
        return result;
    }

    /** Called before {@code record} is applied. */
    private void observeRecord(MetadataRecord record) {
        switch (record) {
            case MetadataRecord.Topic topic -> observeTopic(topic.name());
            case MetadataRecord.TopicRemoval removal ->
                observeTopic(state.getTopic(removal.id()).getName());
            case MetadataRecord.Partition partition -> observePartition(partition.id());
            case MetadataRecord.BrokerConfig config ->
                observeResource(
                        "broker-config",
                        config.brokerId() == BrokerOverrides.CLUSTER_DEFAULT ? "default" : "" + config.brokerId(),
                        () -> state.getBrokerOverrides().getValues(config.brokerId()));
            case MetadataRecord.GroupConfig config ->
                observeResource(
                        "group-config",
                        config.groupId(),
                        () -> state.getBrokerOverrides().getGroupValues(config.groupId()));
            case MetadataRecord.BrokerRemoval removal ->
                observeResource("broker", "" + removal.brokerId(), () -> describeBroker(removal.brokerId()));
            case MetadataRecord.AclAddition addition -> observeAcl(addition.acl());
            case MetadataRecord.AclRemoval removal -> observeAcl(removal.acl());
            case MetadataRecord.Credential change ->
                observeResource("credential", change.key(), () -> describeCredential(change.key()));
            case MetadataRecord.Quota change ->
                observeResource("quota", change.key(), () -> describeQuota(change.key()));
            case MetadataRecord.VoterSet voters -> {
                Resource resource = new Resource("voters", "quorum", voters::target);
                changes.put(List.of(resource.type()), new Change(resource, voters.current()));
            }
            // These only accompany one of the changes above.
            case MetadataRecord.InitialLeaderEpoch _,
                    MetadataRecord.TopicTombstone _,
                    MetadataRecord.TombstoneRemoval _,
                    MetadataRecord.RemoteTopicDeletion _,
                    MetadataRecord.PinnedPartitions _,
                    MetadataRecord.ReplacedIsr _,
                    MetadataRecord.ReplacedIsrRemoval _ -> {}
            default -> otherRecords.add(record);
        }
    }

    private void observeResource(String type, Object name, Supplier<@Nullable Object> value) {
        changes.computeIfAbsent(List.of(type, name), _ -> new Change(new Resource(type, name, value), value.get()));
    }

    private @Nullable Object describeQuota(QuotaKey key) {
        Long rate = state.getSecurity().findQuota(key);
        if (rate != null && key.type() == QuotaKey.Type.REQUEST_PERCENTAGE) {
            return key.type().convertToValue(rate);
        }
        return rate;
    }

    private void observeTopic(String name) {
        observeResource("topic", name, () -> {
            TopicState topic = state.findTopic(name);
            return topic == null
                    ? null
                    : new TopicValue(
                            topic.getId(),
                            topic.getPartitions().size(),
                            topic.getPartitions().isEmpty()
                                    ? 0
                                    : topic.getPartitions()
                                            .getFirst()
                                            .getOriginalReplicas()
                                            .size(),
                            topic.getConfig());
        });
    }

    /** The event of a topic also stands for the partitions that follow from its change. */
    private void observePartition(PartitionId id) {
        String topicName = state.getTopic(id.topicId()).getName();
        if (state.findPartition(id) == null) {
            observeTopic(topicName);
        } else if (!changes.containsKey(List.of("topic", topicName))) {
            observeResource("partition", topicName + "-" + id.index(), () -> state.findPartition(id));
        }
    }

    private void observeAcl(Acl acl) {
        observeResource("acl", acl, () -> state.getSecurity().getAcls().contains(acl) ? "present" : null);
    }

    private @Nullable Object describeBroker(int brokerId) {
        BrokerInfo broker = state.findBroker(brokerId);
        return broker == null ? null : broker.internalEndpoint().toString();
    }

    /** The key shows that the password has changed. As a byte array, it is not printed. */
    private @Nullable Object describeCredential(ScramCredential.Key key) {
        ScramCredential credential = state.getSecurity().findCredential(key);
        if (credential == null) {
            return null;
        }
        Map<String, Object> values = new LinkedHashMap<>();
        values.put("iterationCount", credential.iterationCount());
        values.put("password", credential.storedKey());
        return values;
    }

    private void recordChanges(Supplier<AuditEvent> eventFactory) {
        for (Change change : changes.values()) {
            Resource resource = change.resource();
            Object oldValue = change.oldValue();
            Object newValue = resource.value().get();
            Object oldParts = describeDifference(oldValue, newValue);
            Object newParts = describeDifference(newValue, oldValue);
            if (!Objects.equals(oldParts, newParts)) {
                AuditLog.recordChange(eventFactory
                        .get()
                        .addField("resourceType", resource.type())
                        .addField("resource", resource.name())
                        .addField("old", oldParts)
                        .addField("new", newParts));
            }
        }
        for (MetadataRecord record : otherRecords) {
            AuditLog.recordChange(eventFactory
                    .get()
                    .addField("resourceType", record.getClass().getSimpleName())
                    .addField("new", record));
        }
    }

    /** Returns the parts of {@code value} that differ from those of {@code other}, with null for an absent one. */
    private static @Nullable Object describeDifference(@Nullable Object value, @Nullable Object other) {
        Map<?, ?> parts = findParts(value, other);
        Map<?, ?> otherParts = findParts(other, value);
        if (parts == null || otherParts == null) {
            return parts == null ? value : parts;
        }
        Set<Object> names = new LinkedHashSet<>(parts.keySet());
        names.addAll(otherParts.keySet());
        Map<Object, @Nullable Object> difference = new LinkedHashMap<>();
        for (Object name : names) {
            if (!Objects.equals(parts.get(name), otherParts.get(name))) {
                difference.put(name, parts.get(name));
            }
        }
        return difference;
    }

    private static @Nullable Map<?, ?> findParts(@Nullable Object value, @Nullable Object other) {
        return switch (value) {
            case TopicValue topic -> describeTopic(topic, other instanceof TopicValue otherTopic ? otherTopic : topic);
            case Record components -> RecordComponents.readComponents(components);
            case Map<?, ?> map -> map;
            case null, default -> null;
        };
    }

    /** Has the effective value of each setting that either version of the topic overrides, or in which they differ. */
    private static Map<String, Object> describeTopic(TopicValue topic, TopicValue other) {
        Map<String, Object> parts = new LinkedHashMap<>();
        parts.put("id", topic.id());
        parts.put("partitionCount", topic.partitionCount());
        parts.put("replicationFactor", topic.replicationFactor());
        parts.putAll(topic.config().overrides());
        for (TopicSetting setting : TopicSetting.values()) {
            String value = topic.config().getValue(setting);
            if (other.config().overrides().containsKey(setting.getName())
                    || !value.equals(other.config().getValue(setting))) {
                parts.putIfAbsent(setting.getName(), value + " (default)");
            }
        }
        return parts;
    }
}
