package io.runflat.kafka.connection;

import java.util.Arrays;

/**
 * Up to which arrival time the input of one shard's connections has reached each partition, as of one scan. A quota can
 * mute a connection for long, so that one delays only the partitions to which it has written, and not their topics.
 */
final class DispatchTimes {
    private final long[] timesMsByTopicBit;
    private final long[] mutedTimesMsByTopicBit;
    private final long[] mutedTimesMsByPartitionBit;
    private long settledTimeMs;

    /** {@code idleTimeMs} is the progress of the connections that are not added. */
    DispatchTimes(long idleTimeMs) {
        settledTimeMs = idleTimeMs;
        timesMsByTopicBit = new long[Long.SIZE];
        Arrays.fill(timesMsByTopicBit, idleTimeMs);
        mutedTimesMsByTopicBit = timesMsByTopicBit.clone();
        mutedTimesMsByPartitionBit = timesMsByTopicBit.clone();
    }

    void addConnection(InputProgress progress, boolean isMuted) {
        settledTimeMs = Math.min(settledTimeMs, progress.getSettledTimeMs());
        long timeMs = progress.getAppendedTimeMs();
        lowerTimes(isMuted ? mutedTimesMsByTopicBit : timesMsByTopicBit, progress.getTopicMask(), timeMs);
        if (isMuted) {
            lowerTimes(mutedTimesMsByPartitionBit, progress.getPartitionMask(), timeMs);
        }
    }

    long getTimeMs(long topicBit, long partitionBit) {
        int topicIndex = Long.numberOfTrailingZeros(topicBit);
        // Each of the two is a lower bound for the muted producers of the partition.
        long mutedTimeMs = Math.max(
                mutedTimesMsByTopicBit[topicIndex],
                mutedTimesMsByPartitionBit[Long.numberOfTrailingZeros(partitionBit)]);
        return Math.min(settledTimeMs, Math.min(timesMsByTopicBit[topicIndex], mutedTimeMs));
    }

    private static void lowerTimes(long[] timesMs, long mask, long timeMs) {
        for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            timesMs[index] = Math.min(timesMs[index], timeMs);
        }
    }
}
