package io.runflat.kafka.audit;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** Selects the requests of one connection that the audit log records. A new API is selected by default. */
public final class AuditSelector {
    /** The queries, and what producers and consumers send. The controller records a topic that Metadata creates. */
    private static final Set<ApiKeys> EXEMPT_APIS = EnumSet.of(
            ApiKeys.PRODUCE,
            ApiKeys.FETCH,
            ApiKeys.METADATA,
            ApiKeys.API_VERSIONS,
            ApiKeys.SASL_HANDSHAKE,
            ApiKeys.SASL_AUTHENTICATE,
            ApiKeys.FIND_COORDINATOR,
            ApiKeys.OFFSET_FETCH,
            ApiKeys.OFFSET_FOR_LEADER_EPOCH,
            ApiKeys.JOIN_GROUP,
            ApiKeys.SYNC_GROUP,
            ApiKeys.HEARTBEAT,
            ApiKeys.CONSUMER_GROUP_HEARTBEAT,
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            ApiKeys.ADD_OFFSETS_TO_TXN,
            ApiKeys.TXN_OFFSET_COMMIT,
            ApiKeys.END_TXN);

    static {
        EnumSet.allOf(ApiKeys.class).stream()
                .filter(key -> key.name().contains("DESCRIBE") || key.name().startsWith("LIST_"))
                .forEach(EXEMPT_APIS::add);
    }

    /** Of the group whose last selected commit has succeeded. A digest is short, and no client can forge one. */
    private volatile byte @Nullable [] resetGroupDigest;

    /**
     * Only on the connection's loop. An offset reset cannot be told from the commit of a consumer that assigns its own
     * partitions, so the commits that directly follow a recorded and successful one to their group are not selected.
     */
    public boolean selectRequest(ApiKeys key, ApiMessage request, boolean hasJoinedGroup) {
        String groupId = findResetGroup(request);
        if (groupId != null) {
            return !Arrays.equals(computeDigest(groupId), resetGroupDigest);
        }
        if (key == ApiKeys.OFFSET_COMMIT) {
            resetGroupDigest = null;
            return false;
        }
        if (request instanceof InitProducerIdRequestData init) {
            // With a transactional ID, it fences that ID's producer and aborts its transaction.
            return init.transactionalId() != null;
        }
        return key == ApiKeys.LEAVE_GROUP ? !hasJoinedGroup : !EXEMPT_APIS.contains(key);
    }

    /** Call for a selected request without any error. Thread-safe. */
    public void recordSuccess(ApiMessage request) {
        String groupId = findResetGroup(request);
        if (groupId != null) {
            resetGroupDigest = computeDigest(groupId);
        }
    }

    /** Returns the group whose offsets {@code request} commits without a membership. */
    private static @Nullable String findResetGroup(ApiMessage request) {
        return switch (request) {
            case OffsetCommitRequestData commit when commit.generationIdOrMemberEpoch() < 0 -> commit.groupId();
            case TxnOffsetCommitRequestData commit when commit.generationIdOrMemberEpoch() < 0 -> commit.groupId();
            default -> null;
        };
    }

    private static byte[] computeDigest(String groupId) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(groupId.getBytes(StandardCharsets.UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
    }
}
