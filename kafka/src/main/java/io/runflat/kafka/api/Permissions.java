package io.runflat.kafka.api;

import static io.runflat.metadata.security.AclOperation.ALTER;
import static io.runflat.metadata.security.AclOperation.ALTER_CONFIGS;
import static io.runflat.metadata.security.AclOperation.CLUSTER_ACTION;
import static io.runflat.metadata.security.AclOperation.CREATE;
import static io.runflat.metadata.security.AclOperation.DELETE;
import static io.runflat.metadata.security.AclOperation.DESCRIBE;
import static io.runflat.metadata.security.AclOperation.DESCRIBE_CONFIGS;
import static io.runflat.metadata.security.AclOperation.IDEMPOTENT_WRITE;
import static io.runflat.metadata.security.AclOperation.READ;
import static io.runflat.metadata.security.AclOperation.WRITE;

import io.runflat.common.CodeProbes;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.ResourcePattern;
import io.runflat.metadata.security.ResourceType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one client may do under one version of the ACLs. It retains them, so it must not outlive a request. Immutable.
 */
public final class Permissions {
    /** For a super user, and for everyone while authorization is off. */
    public static final Permissions UNRESTRICTED = new Permissions(null, "", "", false);

    private static final int TOPIC_OPERATIONS =
            AclOperation.encodeSet(READ, WRITE, CREATE, DELETE, ALTER, DESCRIBE, DESCRIBE_CONFIGS, ALTER_CONFIGS);
    private static final int GROUP_OPERATIONS =
            AclOperation.encodeSet(READ, DELETE, DESCRIBE, DESCRIBE_CONFIGS, ALTER_CONFIGS);
    private static final int CLUSTER_OPERATIONS = AclOperation.encodeSet(
            CREATE, ALTER, DESCRIBE, CLUSTER_ACTION, DESCRIBE_CONFIGS, ALTER_CONFIGS, IDEMPOTENT_WRITE);

    /** Has a version of its own, so that no permission that was checked against an image still counts. */
    private static final AclSet NO_ACLS = new AclSet(List.of());

    /** Under one version of the ACLs, equal subjects have equal permissions. */
    public record Subject(String principal, String host) {}

    /** Called for each denial of an {@code isAllowed} method. */
    @FunctionalInterface
    public interface DenialListener {
        void onDenial(AclOperation operation, ResourceType type, String name);
    }

    private final @Nullable DenialListener denialListener;
    private final @Nullable AclSet acls;
    private final String principal;
    private final String host;
    private final boolean allowIfNoAcl;

    /** A null {@code acls} allows everything. */
    public Permissions(@Nullable AclSet acls, String principal, String host, boolean allowIfNoAcl) {
        this(acls, principal, host, allowIfNoAcl, null);
    }

    private Permissions(
            @Nullable AclSet acls,
            String principal,
            String host,
            boolean allowIfNoAcl,
            @Nullable DenialListener denialListener) {
        this.denialListener = denialListener;
        this.acls = acls;
        this.principal = principal;
        this.host = host;
        this.allowIfNoAcl = allowIfNoAcl;
    }

    /** Denies everything, for a session whose credential was deleted. */
    public static Permissions createRevoked(String principal, String host) {
        return new Permissions(NO_ACLS, principal, host, /* allowIfNoAcl= */ false);
    }

    public Permissions withDenialListener(DenialListener listener) {
        return acls == null ? this : new Permissions(acls, principal, host, allowIfNoAcl, listener);
    }

    /** If true, denials do not reflect the subject's ACLs, and must not reach a client. */
    public boolean isRevoked() {
        return getVersion().equals(NO_ACLS.getVersion());
    }

    /** A client's permissions are the same while this is equal. It retains no ACL. */
    public Object getVersion() {
        return acls == null ? UNRESTRICTED : acls.getVersion();
    }

    public boolean allowsIfNoAcl() {
        return allowIfNoAcl;
    }

    public Subject getSubject() {
        return new Subject(principal, host);
    }

    public boolean isAllowedOnTopic(AclOperation operation, String topicName) {
        return checkOperation(getTopicOperations(topicName), operation, ResourceType.TOPIC, topicName);
    }

    public boolean isAllowedOnAnyTopic(AclOperation operation) {
        return acls == null || acls.isAllowedOnAnyTopic(principal, host, operation, allowIfNoAcl);
    }

    public boolean isAllowedOnGroup(AclOperation operation, String groupId) {
        return checkOperation(getGroupOperations(groupId), operation, ResourceType.GROUP, groupId);
    }

    public boolean isAllowedOnTransactionalId(AclOperation operation, String transactionalId) {
        return checkOperation(
                computeOperations(ResourceType.TRANSACTIONAL_ID, transactionalId),
                operation,
                ResourceType.TRANSACTIONAL_ID,
                transactionalId);
    }

    public boolean isAllowedOnCluster(AclOperation operation) {
        return checkOperation(getClusterOperations(), operation, ResourceType.CLUSTER, ResourcePattern.CLUSTER_NAME);
    }

    /**
     * Unlike the {@code isAllowed} methods, this and the next three record no denial. They filter listings and test
     * alternatives.
     */
    public boolean hasTopicOperation(AclOperation operation, String topicName) {
        return (getTopicOperations(topicName) & operation.getBit()) != 0;
    }

    public boolean hasGroupOperation(AclOperation operation, String groupId) {
        return (getGroupOperations(groupId) & operation.getBit()) != 0;
    }

    public boolean hasTransactionalIdOperation(AclOperation operation, String transactionalId) {
        return (computeOperations(ResourceType.TRANSACTIONAL_ID, transactionalId) & operation.getBit()) != 0;
    }

    public boolean hasClusterOperation(AclOperation operation) {
        return (getClusterOperations() & operation.getBit()) != 0;
    }

    public boolean isCreationAllowed(String topicName) {
        return hasClusterOperation(CREATE) || isAllowedOnTopic(CREATE, topicName);
    }

    /**
     * The answer for a name does not depend on whether the topic exists. An unknown ID is allowed, since it has no name
     * to check and fails anyway.
     *
     * @param topic the result of {@link TopicReference#findTopic}
     */
    public boolean isAllowedOnTopic(AclOperation operation, TopicReference reference, @Nullable TopicInfo topic) {
        if (topic != null) {
            return isAllowedOnTopic(operation, topic.name());
        }
        return reference.hasId() || isAllowedOnTopic(operation, reference.name());
    }

    /** In the format of the protocol's authorized operations, like the two methods below. */
    public int getTopicOperations(String topicName) {
        return computeOperations(ResourceType.TOPIC, topicName) & TOPIC_OPERATIONS;
    }

    public int getGroupOperations(String groupId) {
        return computeOperations(ResourceType.GROUP, groupId) & GROUP_OPERATIONS;
    }

    public int getClusterOperations() {
        return computeOperations(ResourceType.CLUSTER, ResourcePattern.CLUSTER_NAME) & CLUSTER_OPERATIONS;
    }

    private boolean checkOperation(int allowedOperations, AclOperation operation, ResourceType type, String name) {
        boolean isAllowed = (allowedOperations & operation.getBit()) != 0;
        if (!isAllowed) {
            CodeProbes.recordHit("kafka.authorization_denied");
            if (denialListener != null) {
                denialListener.onDenial(operation, type, name);
            }
        }
        return isAllowed;
    }

    private int computeOperations(ResourceType type, String name) {
        return acls == null ? ~0 : acls.computeAllowedOperations(principal, host, type, name, allowIfNoAcl);
    }
}
