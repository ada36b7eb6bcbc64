package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import java.util.SortedMap;

/**
 * @param generation negative for a commit by a client that is not a member
 * @param retentionMs negative for the broker's {@link GroupConfig#offsetsRetentionMs}
 */
public record CommitRequest(
        String groupId,
        MemberIdentity member,
        int generation,
        long retentionMs,
        SortedMap<PartitionId, CommittedOffset> offsets) {}
