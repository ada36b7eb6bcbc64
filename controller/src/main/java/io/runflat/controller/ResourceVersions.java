package io.runflat.controller;

import io.runflat.common.LatestTimes;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterCredentialsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterQuotasRequest;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.CreateAclsRequest;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteAclsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.TopicState;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The metadata version at which an admin request last changed each resource. Resources share the slots of a fixed
 * table, and all start at the first version of the term. Either makes a version too high, which costs only a resend. It
 * also has the start time of the newest request that changed each resource in this term. A time that is too late fails
 * a request, so those do not share the slots.
 */
final class ResourceVersions {
    private static final int SLOT_COUNT = 1 << 16;
    private static final String ACL_CREATIONS = "acl-creations";
    private static final String ACL_DELETIONS = "acl-deletions";

    private final MetadataState state;
    private final long term;
    private final long[] versions = new long[SLOT_COUNT];
    private final LatestTimes startTimes = new LatestTimes(SLOT_COUNT);

    /** Like {@link #startTimes}, by resource and client connection. */
    private final LatestTimes connectionStartTimes = new LatestTimes(SLOT_COUNT);

    /** Like {@link #startTimes}, without the connection that has the latest time. */
    private final LatestTimes secondStartTimes = new LatestTimes(SLOT_COUNT);

    private final AclChangeHistory<Acl> aclCreations = new AclChangeHistory<>();
    private final AclChangeHistory<AclFilter> aclDeletions = new AclChangeHistory<>();

    ResourceVersions(MetadataState state, long term, long initialVersion) {
        this.state = state;
        this.term = term;
        Arrays.fill(versions, initialVersion);
    }

    /** Call before {@code request} is applied, while the topics that it deletes have names. */
    Access createAccess(ControllerRequest<?> request, RequestStamp stamp) {
        Access access = new Access(request, stamp);
        switch (request) {
            case CreateTopicsRequest creation ->
                // The creation of an existing topic changes nothing, and clients rely on its error code.
                creation.topics().stream()
                        .filter(topic -> state.findTopic(topic.name()) == null)
                        .forEach(topic -> access.addChange(getNameKey(topic.name())));
            case DeleteTopicsRequest deletion -> deletion.topicIds().forEach(id -> visitNameKey(id, access::addChange));
            case CreatePartitionsRequest growth ->
                growth.topics().forEach(topic -> visitNameKey(topic.topicId(), access::addDependency));
            case AlterTopicConfigsRequest alteration ->
                alteration.topics().forEach(topic -> {
                    visitNameKey(topic.topicId(), access::addDependency);
                    access.addChange("settings/" + topic.topicId());
                });
            case AlterReassignmentsRequest alteration ->
                alteration.reassignments().forEach(reassignment -> {
                    PartitionId id = reassignment.partitionId();
                    visitNameKey(id.topicId(), access::addDependency);
                    access.addChange("replicas/" + id);
                });
            case ElectLeadersRequest election ->
                election.targets()
                        .forEach(target -> visitNameKey(target.partitionId().topicId(), access::addDependency));
            case AlterBrokerConfigsRequest alteration ->
                alteration.brokers().forEach(broker -> access.addChange("broker/" + broker.brokerId()));
            case AlterCredentialsRequest alteration ->
                alteration.changesByUser().stream()
                        .flatMap(List::stream)
                        .forEach(change ->
                                access.addChange("user/" + change.key().user()));
            case AlterQuotasRequest alteration ->
                alteration.changesByEntity().stream()
                        .flatMap(List::stream)
                        .forEach(change -> access.addChange("quota/" + change.key()));
            // A filter can match any ACL. Creations commute with each other, and so do deletions.
            case CreateAclsRequest _ -> access.addCommutingChange(ACL_CREATIONS, ACL_DELETIONS);
            case DeleteAclsRequest _ -> access.addCommutingChange(ACL_DELETIONS, ACL_CREATIONS);
            // These carry epochs, or change nothing.
            case UnregisterBrokerRequest _,
                    RegisterBrokerRequest _,
                    AlterPartitionsRequest _,
                    ReportPositionsRequest _,
                    AllocateProducerIdsRequest _,
                    DescribeQuorumRequest _ -> {}
        }
        return access;
    }

    private void visitNameKey(TopicId topicId, Consumer<String> visitor) {
        TopicState topic = state.findTopic(topicId);
        if (topic != null) {
            visitor.accept(getNameKey(topic.getName()));
        }
    }

    private static String getNameKey(String topicName) {
        return "name/" + topicName;
    }

    private static int getSlot(String key) {
        return Math.floorMod(key.hashCode(), SLOT_COUNT);
    }

    /** The resources that one request depends on and changes. */
    final class Access {
        private final ControllerRequest<?> request;
        private final RequestStamp stamp;
        private final List<String> changedKeys = new ArrayList<>();
        private boolean hasDependencies;
        private long requiredVersion;
        private long latestStartTimeMs = Long.MIN_VALUE;

        private Access(ControllerRequest<?> request, RequestStamp stamp) {
            this.request = request;
            this.stamp = stamp;
        }

        /** Returns the version that the sender must have known, so that the request overwrites no later decision. */
        long getRequiredVersion() {
            return requiredVersion;
        }

        /**
         * Returns whether a conflicting change may have been requested after the client of this request had timed out.
         */
        boolean hasNewerChange() {
            // The resources of an earlier term's changes are unknown.
            if (hasDependencies && stamp.wasOvertakenBeforeTerm(term)) {
                return true;
            }
            return stamp.mayHaveTimedOutBefore(latestStartTimeMs)
                    && switch (request) {
                        // All ACLs share two keys, so the time alone does not show a conflict.
                        case CreateAclsRequest creation ->
                            aclDeletions.hasNewerChange(
                                    stamp, filter -> creation.acls().stream().anyMatch(filter::matchesAcl));
                        case DeleteAclsRequest deletion ->
                            aclCreations.hasNewerChange(
                                    stamp,
                                    acl -> deletion.filters().stream().anyMatch(filter -> filter.matchesAcl(acl)));
                        default -> true;
                    };
        }

        boolean hasChanges() {
            return !changedKeys.isEmpty();
        }

        void recordChanges(long version) {
            if (request instanceof CreateAclsRequest creation) {
                aclCreations.recordChanges(creation.acls(), stamp);
            } else if (request instanceof DeleteAclsRequest deletion) {
                aclDeletions.recordChanges(deletion.filters(), stamp);
            }
            for (String key : changedKeys) {
                versions[getSlot(key)] = version;
                secondStartTimes.recordTime(key, Math.min(getForeignStartTimeMs(key), stamp.latestStartMs()));
                startTimes.recordTime(key, stamp.latestStartMs());
                connectionStartTimes.recordTime(getConnectionKey(key), stamp.latestStartMs());
            }
        }

        private void addDependency(String key) {
            hasDependencies = true;
            requiredVersion = Math.max(requiredVersion, versions[getSlot(key)]);
            latestStartTimeMs = Math.max(latestStartTimeMs, getForeignStartTimeMs(key));
        }

        /** Omits this request's connection, whose requests are in order even if their arrival intervals overlap. */
        private long getForeignStartTimeMs(String key) {
            long startTimeMs = startTimes.getLatestTimeMs(key);
            return startTimeMs > connectionStartTimes.getLatestTimeMs(getConnectionKey(key))
                    ? startTimeMs
                    : secondStartTimes.getLatestTimeMs(key);
        }

        private String getConnectionKey(String key) {
            return stamp.getConnectionId() + "/" + key;
        }

        private void addChange(String key) {
            addCommutingChange(key, key);
        }

        private void addCommutingChange(String key, String conflictingKey) {
            addDependency(conflictingKey);
            changedKeys.add(key);
        }
    }
}
