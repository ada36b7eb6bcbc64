package io.runflat.controller.protocol;

import io.runflat.common.codec.MessageCodec;

/** A controller's role and the metadata that it has committed. {@code formationId} is 0 before the cluster has formed. */
public record ControllerStatus(Role role, long term, String clusterId, long formationId, long metadataVersion) {
    public static final MessageCodec<ControllerStatus> CODEC = MessageCodec.create(ControllerStatus.class);

    public enum Role {
        STANDBY,
        ACTIVE,
        /** Leads the log, but a broker has seen newer metadata: it was deposed, or the quorum has lost entries. */
        OUTDATED
    }
}
