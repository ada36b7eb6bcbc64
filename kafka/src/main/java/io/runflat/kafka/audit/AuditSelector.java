package io.runflat.kafka.audit;

import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.message.OffsetCommitRequestData;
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
            ApiKeys.INIT_PRODUCER_ID,
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            ApiKeys.ADD_OFFSETS_TO_TXN,
            ApiKeys.TXN_OFFSET_COMMIT,
            ApiKeys.END_TXN);

    static {
        EnumSet.allOf(ApiKeys.class).stream()
                .filter(key -> key.name().contains("DESCRIBE") || key.name().startsWith("LIST_"))
                .forEach(EXEMPT_APIS::add);
    }

    private @Nullable Integer lastCommitGroupHash;

    /**
     * Only on the connection's loop. An offset reset cannot be told from the commit of a consumer that assigns its own
     * partitions, so only the first of consecutive commits to one group is selected.
     */
    public boolean selectRequest(ApiKeys key, ApiMessage request, boolean hasJoinedGroup) {
        if (request instanceof OffsetCommitRequestData commit) {
            Integer groupHash = commit.groupId().hashCode();
            boolean isSelected = commit.generationIdOrMemberEpoch() < 0 && !groupHash.equals(lastCommitGroupHash);
            lastCommitGroupHash = groupHash;
            return isSelected;
        }
        return key == ApiKeys.LEAVE_GROUP ? !hasJoinedGroup : !EXEMPT_APIS.contains(key);
    }
}
