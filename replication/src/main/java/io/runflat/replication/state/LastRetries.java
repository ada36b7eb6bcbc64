package io.runflat.replication.state;

import io.runflat.common.LogPosition;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.protocol.LastRetry;
import io.runflat.storage.RememberedBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One partition's {@link LastRetry} per producer. The Java producer sends new batches behind its last retry. They evict
 * it from the last five, and it may be retried again, also on a later leader. So the leader's streams copy each entry
 * to the followers ahead of those batches. Times are the shard's.
 */
public final class LastRetries {
    private static final int MAX_COUNT = 1_024;

    /** Older entries are not sent to a new stream. Far above the Java producer's default delivery timeout. */
    private static final long MAX_REPLICATED_AGE_MS = 900_000;

    private static final int MAX_EPOCH_COUNT = 8;

    /**
     * The leaders of {@code leaderEpochs} had the original, and so has every log that passes its offset in one of these
     * epochs.
     */
    private record Entry(LastRetry retry, NavigableSet<Integer> leaderEpochs, long version, long timeMs) {
        void addEpoch(int leaderEpoch) {
            leaderEpochs.add(leaderEpoch);
            if (leaderEpochs.size() > MAX_EPOCH_COUNT) {
                leaderEpochs.pollFirst();
            }
        }

        boolean isInLog(IntFunction<@Nullable LogPosition> findEpochEnd) {
            return leaderEpochs.stream().anyMatch(epoch -> {
                LogPosition end = findEpochEnd.apply(epoch);
                return end != null && end.epoch() == epoch && retry.original().baseOffset() < end.offset();
            });
        }
    }

    /** In the order of their versions. */
    private final SequencedMap<Long, Entry> entriesByProducerId = new LinkedHashMap<>(0);

    private long version;

    LastRetries() {}

    /** Rises with each added entry. */
    public long getVersion() {
        return version;
    }

    public void addEntry(int leaderEpoch, LastRetry retry, long nowMs) {
        long producerId = retry.identity().producerId();
        Entry previous = entriesByProducerId.get(producerId);
        NavigableSet<Integer> epochs =
                previous != null && previous.retry().equals(retry) ? previous.leaderEpochs() : new TreeSet<>();
        Entry entry = new Entry(retry, epochs, ++version, nowMs);
        entry.addEpoch(leaderEpoch);
        entriesByProducerId.putLast(producerId, entry);
        if (entriesByProducerId.size() > MAX_COUNT) {
            entriesByProducerId.pollFirstEntry();
        }
    }

    /**
     * Keeps the entries whose batches the log has received and not truncated. {@code findEpochEnd} is its
     * {@link io.runflat.storage.EpochHistory#findEpochEnd}.
     */
    public void startLeaderEpoch(int newLeaderEpoch, IntFunction<@Nullable LogPosition> findEpochEnd) {
        entriesByProducerId.values().removeIf(entry -> !entry.isInLog(findEpochEnd));
        entriesByProducerId.values().forEach(entry -> entry.addEpoch(newLeaderEpoch));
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
