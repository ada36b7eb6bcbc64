package io.runflat.groups.model;

import io.runflat.coordinator.CoordinatorError;

public record SyncResult(CoordinatorError error, String protocolType, String protocolName, byte[] assignment) {
    public static SyncResult createFailure(CoordinatorError error) {
        return new SyncResult(error, "", "", new byte[0]);
    }
}
