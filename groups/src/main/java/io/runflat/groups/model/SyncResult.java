package io.runflat.groups.model;

public record SyncResult(GroupError error, String protocolType, String protocolName, byte[] assignment) {
    public static SyncResult createFailure(GroupError error) {
        return new SyncResult(error, "", "", new byte[0]);
    }
}
