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
        List<GroupProtocol> protocols) {
    /** Returns no bytes if the member does not support {@code protocolName}. */
    public byte[] getMetadata(String protocolName) {
        return protocols.stream()
                .filter(protocol -> protocol.name().equals(protocolName))
                .map(GroupProtocol::metadata)
                .findFirst()
                .orElseGet(() -> new byte[0]);
    }
}
