package io.runflat.groups.model;

/** {@code leaderEpoch} is -1 if the client supplied none. */
public record CommittedOffset(long offset, int leaderEpoch, String metadata) {}
