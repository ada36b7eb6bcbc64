package io.runflat.groups.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * @param protocolType compared with the group's, unless null
 * @param protocolName compared with the group's, unless null
 * @param assignments by member ID; ignored unless the sender is the leader
 */
public record SyncRequest(
        String groupId,
        MemberIdentity member,
        int generation,
        @Nullable String protocolType,
        @Nullable String protocolName,
        Map<String, byte[]> assignments) {}
