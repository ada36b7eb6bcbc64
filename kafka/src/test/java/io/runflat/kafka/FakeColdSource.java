package io.runflat.kafka;

import io.runflat.common.EventLoop;
import io.runflat.common.PendingRead;
import io.runflat.common.ReadRequester;
import io.runflat.common.ReadWaiters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A disk or object store with a cache, whose loads have one batch each. */
final class FakeColdSource {
    private record Key(FakePartition partition, long offset) {}

    long latencyMs = 20;
    long retentionMs = 500;
    boolean isStalled;
    final Set<FakePartition> stalledPartitions = new HashSet<>();
    int loadCount;
    final List<PendingRead> admittedReads = new ArrayList<>();

    private final Map<Key, ReadWaiters> loads = new HashMap<>();
    private final Set<Key> cachedKeys = new HashSet<>();

    /** Returns whether the batch at {@code offset} is cached. Otherwise it starts a load, if that is admitted. */
    boolean tryRead(FakePartition partition, EventLoop loop, long offset, int batchBytes, ReadRequester requester) {
        Key key = new Key(partition, offset);
        if (cachedKeys.contains(key)) {
            return true;
        }
        PendingRead read = requester.admitRead(this, offset, batchBytes, batchBytes);
        if (read != null) {
            admittedReads.add(read);
            loads.computeIfAbsent(key, _ -> startLoad(key, loop)).addRead(read);
        }
        return false;
    }

    private ReadWaiters startLoad(Key key, EventLoop loop) {
        loadCount++;
        if (!isStalled && !stalledPartitions.contains(key.partition())) {
            loop.scheduleMs(latencyMs, () -> {
                cachedKeys.add(key);
                loop.scheduleMs(retentionMs, () -> cachedKeys.remove(key));
                loads.remove(key).completeReads(true);
                key.partition().notifyListeners();
            });
        }
        return new ReadWaiters();
    }
}
