package io.runflat.storage;

/** Retention and segment limits of one log. A retention value of {@link #UNLIMITED} disables that limit. */
public record LogConfig(long retentionMs, long retentionBytes, long segmentBytes, long segmentMs) {
    public static final long UNLIMITED = -1;
}
