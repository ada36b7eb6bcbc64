package io.runflat.kafka.traffic;

import io.runflat.common.TopicId;
import io.runflat.metadata.security.Acl;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A broker's bytes by topic, client ID and user. Thread-safe.
 *
 * <p>Each thread records into its own tables, without allocation. Only {@link #createSnapshot} shares a thread's lock,
 * for the time that it takes to exchange one reference. Nothing runs between two snapshots.
 */
public final class TrafficMeter {
    /** Bounds the memory of a table and the size of a label. Client IDs with a common prefix this long are merged. */
    static final int MAX_NAME_LENGTH = 255;

    private record Tables(
            HeavyHitterTable<TopicId> topics, HeavyHitterTable<String> clients, HeavyHitterTable<String> principals) {
        Tables() {
            this(new HeavyHitterTable<>(), new HeavyHitterTable<>(), new HeavyHitterTable<>());
        }
    }

    private static final class Recorder {
        private Tables tables = new Tables();

        synchronized void recordTopic(TopicId topicId, int producedBytes, int fetchedBytes) {
            tables.topics().addBytes(topicId, producedBytes, fetchedBytes);
        }

        synchronized void recordClient(String clientId, String principal, int producedBytes, int fetchedBytes) {
            tables.clients().addBytes(clientId, producedBytes, fetchedBytes);
            tables.principals().addBytes(principal, producedBytes, fetchedBytes);
        }

        synchronized Tables exchangeTables(Tables emptyTables) {
            Tables previous = tables;
            tables = emptyTables;
            return previous;
        }
    }

    /** The sum of all threads' tables for one kind of name. */
    private static final class Interval {
        private final Map<String, ByteCounts> byName = new HashMap<>();
        private ByteCounts total = ByteCounts.ZERO;

        <K> void drainTable(HeavyHitterTable<K> table, Function<K, @Nullable String> findName) {
            total = total.addCounts(table.drainCounts((key, counts) -> {
                String name = findName.apply(key);
                if (name != null) {
                    byName.merge(name, counts, ByteCounts::addCounts);
                }
            }));
        }
    }

    private final List<Recorder> recorders = new CopyOnWriteArrayList<>();

    @SuppressWarnings("ThreadLocalUsage") // A training run and the simulator have several brokers in one JVM.
    private final ThreadLocal<Recorder> threadRecorder = ThreadLocal.withInitial(() -> {
        Recorder recorder = new Recorder();
        recorders.add(recorder);
        return recorder;
    });

    private final NamedCounters topicCounters = new NamedCounters();
    private final NamedCounters clientCounters = new NamedCounters();
    private final NamedCounters userCounters = new NamedCounters();

    public void recordTopic(TopicId topicId, int producedBytes, int fetchedBytes) {
        if (producedBytes > 0 || fetchedBytes > 0) {
            threadRecorder.get().recordTopic(topicId, producedBytes, fetchedBytes);
        }
    }

    public void recordClient(String clientId, String principal, int producedBytes, int fetchedBytes) {
        if (producedBytes > 0 || fetchedBytes > 0) {
            threadRecorder
                    .get()
                    .recordClient(truncateName(clientId), truncateName(principal), producedBytes, fetchedBytes);
        }
    }

    /** Takes up to milliseconds. {@code findTopicName} returns null for a deleted topic. */
    public synchronized TrafficSnapshot createSnapshot(Function<TopicId, @Nullable String> findTopicName, long nowMs) {
        Interval topics = new Interval();
        Interval clients = new Interval();
        Interval users = new Interval();
        Tables tables = new Tables();
        for (Recorder recorder : recorders) {
            tables = recorder.exchangeTables(tables);
            topics.drainTable(tables.topics(), findTopicName);
            clients.drainTable(tables.clients(), clientId -> clientId);
            users.drainTable(tables.principals(), principal -> principal.substring(Acl.USER_PREFIX.length()));
        }
        return new TrafficSnapshot(
                topicCounters.addInterval(topics.byName, topics.total, nowMs),
                clientCounters.addInterval(clients.byName, clients.total, nowMs),
                userCounters.addInterval(users.byName, users.total, nowMs));
    }

    /** Does not split a surrogate pair. */
    public static String truncateName(String name) {
        if (name.length() <= MAX_NAME_LENGTH) {
            return name;
        }
        return name.substring(0, MAX_NAME_LENGTH - (Character.isLowSurrogate(name.charAt(MAX_NAME_LENGTH)) ? 1 : 0));
    }
}
