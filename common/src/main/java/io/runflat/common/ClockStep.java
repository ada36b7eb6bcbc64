package io.runflat.common;

/**
 * A node's report that its time stepped forward {@code ageMs} ago. It is part of messages between nodes.
 *
 * @param unsteppedTimeMs what the time would be now without the step
 */
public record ClockStep(long unsteppedTimeMs, long ageMs) {}
