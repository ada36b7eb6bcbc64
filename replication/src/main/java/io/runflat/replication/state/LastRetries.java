package io.runflat.replication.state;

import io.runflat.common.LogPosition;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.protocol.LastRetry;
import io.runflat.storage.RememberedBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * One partition's {@link LastRetry} per producer. The Java producer sends new batches behind its last retry. They evict it from
 * the last five, and it may be retried again, also on a later leader. So the leader's streams copy each entry to the followers
 * ahead of those batches. Times are the shard's.
 */
public final class LastRetries {
    private static final int MAX_COUNT = 1_024;

    /** Older entries are not sent to a new stream. Far above the Java producer's default delivery timeout. */
    private static final long MAX_REPLICATED_AGE_MS = 900_000;

    private record Entry(LastRetry retry, long version, long timeMs) {}

    /** In the order of their versions. */
    private final SequencedMap<Long, Entry> entriesByProducerId = new LinkedHashMap<>(0);

    /** The offsets refer to the log of this epoch's leader. */
    private int leaderEpoch = LogPosition.NO_EPOCH;

    private long version;

    LastRetries() {}

    /** Rises with each added entry. */
    public long getVersion() {
        return version;
    }

    public void addEntry(int entryLeaderEpoch, LastRetry retry, long nowMs) {
        if (entryLeaderEpoch != leaderEpoch) {
            entriesByProducerId.clear();
            leaderEpoch = entryLeaderEpoch;
        }
        entriesByProducerId.putLast(retry.identity().producerId(), new Entry(retry, ++version, nowMs));
        if (entriesByProducerId.size() > MAX_COUNT) {
            entriesByProducerId.pollFirstEntry();
        }
    }

    /** Keeps the entries whose batches a log that ends at {@code logEnd} has received and not truncated. */
    public void startLeaderEpoch(int newLeaderEpoch, LogPosition logEnd) {
        entriesByProducerId
                .values()
                .removeIf(entry -> logEnd.epoch() != leaderEpoch
                        || entry.retry().original().baseOffset() >= logEnd.offset());
        leaderEpoch = newLeaderEpoch;
    }

    /** Valid only on the leader. */
    public @Nullable RememberedBatch findOriginal(BatchIdentity identity) {
        Entry entry = entriesByProducerId.get(identity.producerId());
        return entry != null && entry.retry().identity().equals(identity)
                ? entry.retry().original()
                : null;
    }

    /** Returns the recent entries that were added after {@code sentVersion}, the oldest first. */
    public List<LastRetry> listUnsentEntries(long sentVersion, long nowMs) {
        return entriesByProducerId.sequencedValues().reversed().stream()
                .takeWhile(entry -> entry.version() > sentVersion && nowMs - entry.timeMs() < MAX_REPLICATED_AGE_MS)
                .map(Entry::retry)
                .toList()
                .reversed();
    }
}
