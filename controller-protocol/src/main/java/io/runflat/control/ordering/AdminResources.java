package io.runflat.control.ordering;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterCredentialsRequest;
import io.runflat.control.protocol.AlterGroupConfigsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterQuotasRequest;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterReplicaDirectoriesRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.AlterVotersRequest;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.CreateAclsRequest;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteAclsRequest;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.control.protocol.ReportLoadRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.ReportRemoteStoreRequest;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.GroupSetting;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.TopicSetting;
import io.runflat.metadata.TopicState;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclFilter;
import io.runflat.metadata.security.QuotaKey;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Names the resources of each controller request. Brokers compare these names with those that the controller has
 * hashed, so a name is part of the internal protocol.
 */
public final class AdminResources {
    private static final String ANY_VALUE = "*";

    /** A request may delete any name, but only these can have a value. */
    private static final Set<String> SETTING_NAMES = Stream.of(
                    Arrays.stream(TopicSetting.values()).map(TopicSetting::getName),
                    Arrays.stream(BrokerSetting.values()).map(BrokerSetting::getName),
                    Arrays.stream(GroupSetting.values()).map(GroupSetting::getName))
            .flatMap(names -> names)
            .collect(Collectors.toUnmodifiableSet());

    private final MetadataState state;
    private final Set<Long> checkedIds = new LinkedHashSet<>();
    private final Set<Long> changedIds = new LinkedHashSet<>();

    private AdminResources(MetadataState state) {
        this.state = state;
    }

    /** {@code state} must precede {@code request}, so that the topics that it deletes have names. */
    public static ResourceAccess listResources(ControllerRequest<?> request, MetadataState state) {
        AdminResources resources = new AdminResources(state);
        resources.addRequest(request);
        return new ResourceAccess(resources.checkedIds, resources.changedIds);
    }

    private void addRequest(ControllerRequest<?> request) {
        switch (request) {
            case CreateTopicsRequest creation ->
                // The creation of an existing topic changes nothing, and clients rely on its error code.
                creation.topics().stream()
                        .filter(topic -> state.findTopic(topic.name()) == null)
                        .forEach(topic -> addWrite("name/" + topic.name()));
            case DeleteTopicsRequest deletion ->
                deletion.topicIds().stream()
                        .map(state::findTopic)
                        .filter(Objects::nonNull)
                        .forEach(topic -> addWrite("name/" + topic.getName()));
            case CreatePartitionsRequest growth -> growth.topics().forEach(topic -> addTopicCheck(topic.topicId()));
            case AlterTopicConfigsRequest alteration -> alteration.topics().forEach(this::addTopicSettings);
            case AlterReassignmentsRequest alteration ->
                alteration.reassignments().forEach(reassignment -> {
                    PartitionId id = reassignment.partitionId();
                    addTopicCheck(id.topicId());
                    addWrite("replicas/" + id.topicId() + "/" + id.index());
                });
            case AlterReplicaDirectoriesRequest alteration ->
                alteration.replicas().forEach(replica -> {
                    PartitionId id = replica.partitionId();
                    addTopicCheck(id.topicId());
                    addWrite("directory/" + id.topicId() + "/" + id.index() + "/" + alteration.brokerId());
                });
            case ElectLeadersRequest election ->
                election.targets()
                        .forEach(target -> addTopicCheck(target.partitionId().topicId()));
            // Deletions commute with each other.
            case DeleteRecordsRequest recordDeletion ->
                recordDeletion
                        .deletions()
                        .forEach(
                                deletion -> addTopicCheck(deletion.partitionId().topicId()));
            case AlterBrokerConfigsRequest alteration ->
                alteration
                        .brokers()
                        .forEach(broker -> addSettings(
                                "broker/" + broker.brokerId(),
                                broker.changes(),
                                broker.replaceAll(),
                                state.getBrokerOverrides().getValues(broker.brokerId())));
            case AlterGroupConfigsRequest alteration ->
                alteration
                        .groups()
                        .forEach(group -> addSettings(
                                "group/" + group.groupId(),
                                group.changes(),
                                group.replaceAll(),
                                state.getBrokerOverrides().getGroupValues(group.groupId())));
            case AlterCredentialsRequest alteration ->
                alteration.changesByUser().stream()
                        .flatMap(List::stream)
                        .forEach(change -> addWrite("user/" + change.key().user()));
            case AlterQuotasRequest alteration ->
                alteration.changesByEntity().stream().flatMap(List::stream).forEach(this::addQuota);
            case CreateAclsRequest creation -> creation.acls().forEach(this::addAclCreation);
            case DeleteAclsRequest deletion -> deletion.filters().forEach(this::addAclDeletion);
            // These carry epochs, or change nothing.
            case UnregisterBrokerRequest _,
                    AlterVotersRequest _,
                    RegisterBrokerRequest _,
                    AlterPartitionsRequest _,
                    ReportLoadRequest _,
                    ReportPositionsRequest _,
                    ReportRemoteStoreRequest _,
                    AllocateProducerIdsRequest _,
                    DescribeQuorumRequest _ -> {}
        }
    }

    /** The client has named the topic, so {@code topicId} may be that of a successor. */
    private void addTopicCheck(TopicId topicId) {
        TopicState topic = state.findTopic(topicId);
        if (topic != null) {
            addCheck("name/" + topic.getName());
        }
    }

    private void addTopicSettings(AlterTopicConfigsRequest.Topic alteration) {
        TopicState topic = state.findTopic(alteration.topicId());
        if (topic != null) {
            addTopicCheck(topic.getId());
            addSettings(
                    "settings/" + topic.getId(),
                    alteration.changes(),
                    alteration.replaceAll(),
                    topic.getConfig().overrides());
        }
    }

    /** Each setting is a resource. A replacement of all settings conflicts with every alteration of {@code owner}. */
    private void addSettings(String owner, List<Change> changes, boolean replaceAll, Map<String, String> values) {
        addChange(owner + "/any");
        if (replaceAll) {
            addChange(owner + "/all");
            if (changes.size() != values.size() || !changes.stream().allMatch(change -> isInEffect(change, values))) {
                addCheck(owner + "/any");
            }
            return;
        }
        for (Change change : changes) {
            if (SETTING_NAMES.contains(change.name())) {
                addChange(owner + "/" + change.name());
                if (!isInEffect(change, values)) {
                    addCheck(owner + "/" + change.name());
                    addCheck(owner + "/all");
                }
            }
        }
    }

    /** The deletion of an absent setting can still replace a topic's creation default. */
    private static boolean isInEffect(Change change, Map<String, String> values) {
        String value = change.value();
        return change.operation() == Operation.SET && value != null && value.equals(values.get(change.name()));
    }

    private void addQuota(MetadataRecord.Quota change) {
        QuotaKey key = change.key();
        String name = "quota/" + key.type().getSettingName() + "/" + key.user().match() + "/"
                + key.user().name() + "/" + key.clientId().match() + "/"
                + key.clientId().name();
        addChange(name);
        if (!Objects.equals(change.rate(), state.getSecurity().findQuota(key))) {
            addCheck(name);
        }
    }

    /** Creations commute, and so do deletions. They conflict if the filter's principal and resource name match. */
    private void addAclCreation(Acl acl) {
        boolean isInEffect = state.getSecurity().getAcls().contains(acl);
        for (String principal : List.of(acl.principal(), ANY_VALUE)) {
            for (String resourceName : List.of(acl.pattern().name(), ANY_VALUE)) {
                addChange("acl-creation/" + principal + "/" + resourceName);
                if (!isInEffect) {
                    addCheck("acl-deletion/" + principal + "/" + resourceName);
                }
            }
        }
    }

    private void addAclDeletion(AclFilter filter) {
        String resourceName = filter.patternType() == AclFilter.PatternType.MATCH ? null : filter.resourceName();
        String name = Objects.requireNonNullElse(filter.principal(), ANY_VALUE) + "/"
                + Objects.requireNonNullElse(resourceName, ANY_VALUE);
        addCheck("acl-creation/" + name);
        addChange("acl-deletion/" + name);
    }

    private void addWrite(String resourceName) {
        addCheck(resourceName);
        addChange(resourceName);
    }

    private void addCheck(String resourceName) {
        checkedIds.add(ResourceAccess.computeResourceId(resourceName));
    }

    private void addChange(String resourceName) {
        changedIds.add(ResourceAccess.computeResourceId(resourceName));
    }
}
