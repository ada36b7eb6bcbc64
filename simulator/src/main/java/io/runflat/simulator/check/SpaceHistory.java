package io.runflat.simulator.check;

import java.util.ArrayList;
import java.util.List;

/** The acknowledged batches in the first partition of one topic, in offset order. */
public final class SpaceHistory {
    /** {@code timeMs} is the simulated time of the acknowledgment. */
    public record Acknowledgment(long offset, long timestampMs, int sizeBytes, long timeMs) {}

    private final String topicName;
    private final List<Acknowledgment> acknowledgments = new ArrayList<>();

    public SpaceHistory(String topicName) {
        this.topicName = topicName;
    }

    public String getTopicName() {
        return topicName;
    }

    public void recordAcknowledgment(Acknowledgment acknowledgment) {
        acknowledgments.add(acknowledgment);
    }

    public List<Acknowledgment> getAcknowledgments() {
        return acknowledgments;
    }

    /** Returns 0 before the first acknowledgment. */
    public long getLastTimeMs() {
        return acknowledgments.isEmpty() ? 0 : acknowledgments.getLast().timeMs();
    }

    public long getSizeBytes() {
        return acknowledgments.stream().mapToLong(Acknowledgment::sizeBytes).sum();
    }
}
