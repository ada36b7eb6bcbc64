package io.runflat.groups.model;

/** An assignment strategy that a member supports, with the member's opaque input to it. */
public record GroupProtocol(String name, byte[] metadata) {}
