package io.runflat.common;

import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Identifies one incarnation of a topic: a topic recreated under the same name has another ID. */
public record TopicId(long high, long low) implements Comparable<TopicId> {
    /** The high half is non-zero, which avoids the IDs that Kafka reserves. */
    public static TopicId generate(RandomGenerator random) {
        return new TopicId(random.nextLong(1, Long.MAX_VALUE), random.nextLong());
    }

    @Override
    public int compareTo(TopicId other) {
        int order = Long.compare(high, other.high);
        return order != 0 ? order : Long.compare(low, other.low);
    }

    // See PartitionId.equals.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TopicId id && high == id.high && low == id.low;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(high) + Long.hashCode(low);
    }

    @Override
    public String toString() {
        return new UUID(high, low).toString();
    }
}
