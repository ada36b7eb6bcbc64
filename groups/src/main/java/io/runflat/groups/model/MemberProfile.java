package io.runflat.groups.model;

import java.util.List;

/**
 * What a member declares about itself when it joins.
 *
 * @param protocols in order of preference
 */
public record MemberProfile(
        String clientId,
        String clientHost,
        int sessionTimeoutMs,
        int rebalanceTimeoutMs,
        List<GroupProtocol> protocols) {}
