package io.runflat.groups.listing;

import io.runflat.groups.model.ListingRequest;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The latest listing of each client connection. Owned by the first shard's event loop. */
final class ListingHistory {
    private static final int MAX_CONNECTION_COUNT = 1_024;

    /** {@code partitionIndexes} are those that the response contains. The set grows until the response is complete. */
    record Entry(ListingRequest request, BitSet partitionIndexes) {
        long getArrivalNanos() {
            return request.origin().readTimeNanos();
        }
    }

    private final SequencedMap<Object, Entry> entriesByConnection = new LinkedHashMap<>();

    /** Returns the connection's previous entry. */
    @Nullable
    Entry replaceEntry(Entry entry) {
        Entry previous = entriesByConnection.putLast(entry.request().connectionKey(), entry);
        if (entriesByConnection.size() > MAX_CONNECTION_COUNT) {
            entriesByConnection.values().removeIf(candidate -> !isConnected(candidate));
        }
        if (entriesByConnection.size() > MAX_CONNECTION_COUNT) {
            entriesByConnection.pollFirstEntry();
        }
        return previous;
    }

    List<Integer> findOmittedClients(int partitionIndex, long nowNanos, long maxAgeNanos) {
        return entriesByConnection.values().stream()
                .filter(entry -> !entry.partitionIndexes().get(partitionIndex)
                        && nowNanos - entry.getArrivalNanos() <= maxAgeNanos
                        && isConnected(entry))
                .map(entry -> entry.request().clientIdHash())
                .distinct()
                .toList();
    }

    /** See {@link ListingQuery.Response#servedAgesNanos}. */
    Map<Integer, Long> findServedAges(int partitionIndex, long nowNanos) {
        return entriesByConnection.values().stream()
                .filter(entry -> entry.partitionIndexes().get(partitionIndex))
                .collect(Collectors.toMap(
                        entry -> entry.request().clientIdHash(),
                        entry -> nowNanos - entry.getArrivalNanos(),
                        Math::min));
    }

    private static boolean isConnected(Entry entry) {
        return entry.request().origin().isConnected().getAsBoolean();
    }
}
