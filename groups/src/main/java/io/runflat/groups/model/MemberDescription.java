package io.runflat.groups.model;

/** {@code metadata} is the member's input to the group's protocol. */
public record MemberDescription(
        MemberIdentity identity, String clientId, String clientHost, byte[] metadata, byte[] assignment) {}
