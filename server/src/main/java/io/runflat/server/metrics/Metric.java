package io.runflat.server.metrics;

import static io.runflat.server.config.Role.BROKER;
import static io.runflat.server.config.Role.CONTROLLER;
import static io.runflat.server.metrics.Metric.Type.COUNTER;
import static io.runflat.server.metrics.Metric.Type.GAUGE;
import static io.runflat.server.metrics.Metric.Type.HISTOGRAM;

import io.runflat.server.config.Role;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The table of metrics, from which the endpoint's metadata and docs/operations/monitoring.md come. */
enum Metric {
    NODE_INFO(null, GAUGE, "Always 1.", "role", "node_id", "cluster_id"),
    READY(null, GAUGE, "1 if `/ready` succeeds."),
    METADATA_VERSION(null, GAUGE, "The version of the metadata that the node has applied."),
    EVENT_LOOP_DELAY_SECONDS(
            null,
            HISTOGRAM,
            "How late a timer of an event loop ran. Includes garbage collection and waits for a CPU.",
            "loop"),
    OFF_HEAP_BYTES(
            null, GAUGE, "Memory that the buffer allocators have reserved, for `log` data or the `network`.", "pool"),
    CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS(null, GAUGE, "When the certificate of a TLS listener expires.", "listener"),
    DISK_OPERATION_DURATION_SECONDS(
            null,
            HISTOGRAM,
            "Latency of file operations: `wal_write` (synced), `write`, `sync`, `read` or `metadata`. Excludes a controller's log appends.",
            "directory",
            "operation"),
    DISK_OLDEST_OPERATION_AGE_SECONDS(
            null, GAUGE, "Age of the oldest unfinished file operation, or 0.", "directory", "operation"),
    DISK_TRANSFERRED_BYTES_TOTAL(null, COUNTER, "Bytes of completed reads and writes.", "directory", "operation"),
    DISK_USABLE_BYTES(null, GAUGE, "Free space of the volume, polled every 5 s.", "directory"),
    DISK_CAPACITY_BYTES(null, GAUGE, "Size of the volume.", "directory"),
    EVENTS_TOTAL(
            null,
            COUNTER,
            "Executions of rare code paths, for diagnosis. The names may change in any release.",
            "event"),
    SCRAPE_INCOMPLETE(
            null,
            GAUGE,
            "1 if series are missing because of the `series_limit` or an event loop's `timeout`.",
            "reason"),
    REQUEST_DURATION_SECONDS(
            BROKER,
            HISTOGRAM,
            "Time from decoding a request to writing its response. Fetch, JoinGroup and SyncGroup include their intended wait.",
            "api"),
    COMMIT_DURATION_SECONDS(
            BROKER, HISTOGRAM, "Time from appending a request's batches on one shard until all are committed."),
    STAGE_DURATION_SECONDS(BROKER, HISTOGRAM, "Time that records spend in each [stage](#latency-budget).", "stage"),
    PRODUCE_ERRORS_TOTAL(BROKER, COUNTER, "Batches that were answered with an error.", "error"),
    PRODUCED_BYTES_TOTAL(BROKER, COUNTER, "Bytes of acknowledged batches."),
    FETCHED_BYTES_TOTAL(BROKER, COUNTER, "Bytes of batches in Fetch responses."),
    TOPIC_BYTES_TOTAL(
            BROKER,
            COUNTER,
            "Bytes of batches in `produce` requests and `fetch` responses, for the [busiest](#who-causes-the-load) topics.",
            "topic",
            "direction"),
    CLIENT_BYTES_TOTAL(BROKER, COUNTER, "The same by client ID.", "client_id", "direction"),
    USER_BYTES_TOTAL(BROKER, COUNTER, "The same by user.", "user", "direction"),
    UNATTRIBUTED_BYTES_TOTAL(BROKER, COUNTER, "Bytes that no series with that `label` includes.", "label", "direction"),
    AUTHORIZATION_DENIALS_TOTAL(BROKER, COUNTER, "Operations that the ACLs denied. Each is also logged."),
    CLIENT_CONNECTIONS(BROKER, GAUGE, "Open client connections."),
    QUEUE_USED_BYTES(
            BROKER,
            GAUGE,
            "Memory in use in each pool for client connections, such as `requests` and `responses`.",
            "queue"),
    QUEUE_LIMIT_BYTES(BROKER, GAUGE, "The limit of each such pool.", "queue"),
    DIRECTORY_STATE(
            BROKER,
            GAUGE,
            "1 for the current one of `healthy`, `degraded`, `full` and `failed`.",
            "directory",
            "state"),
    DIRECTORY_PINNED_BYTES(
            BROKER,
            GAUGE,
            "The part of the memory budget that cannot be evicted: data that a disk or a follower still needs.",
            "directory"),
    DIRECTORY_PINNED_LIMIT_BYTES(BROKER, GAUGE, "The pinned memory at which writes are refused.", "directory"),
    DIRECTORY_BACKGROUND_LIMIT_BYTES_PER_SECOND(
            BROKER,
            GAUGE,
            "The [budget](../internals/storage.md#background-work) for replays, catch-up, backfill and other background work. The `reason` is `no_live_traffic`, `demand`, `disk_delay`, `event_loop_delay`, `peer_delay` or `write_backlog`.",
            "directory",
            "reason"),
    DIRECTORY_BACKGROUND_BYTES_TOTAL(
            BROKER, COUNTER, "The use of that budget by each `class` of work.", "directory", "class"),
    STORAGE_DAMAGE_TOTAL(BROKER, COUNTER, "Detections of damaged or lost data.", "kind"),
    REPAIRED_RANGES_TOTAL(BROKER, COUNTER, "Damaged offset ranges that were restored from another replica."),
    LOST_RANGES_TOTAL(BROKER, COUNTER, "Damaged offset ranges that no replica could supply."),
    PRODUCER_LIMIT_REFUSALS_TOTAL(
            BROKER, COUNTER, "Batches of new producers that were refused at their topic's limit of producer IDs."),
    SCRUB_PASSES_TOTAL(BROKER, COUNTER, "Completed passes of the checksum scrub over a shard's logs in one directory."),
    DIRECTORY_SCRUB_AGE_SECONDS(
            BROKER, GAUGE, "The time since the last complete scrub pass, or since the broker's start.", "directory"),
    DIRECTORY_DAMAGED_REPLICAS(BROKER, GAUGE, "Replicas with damage that is not repaired.", "directory"),
    DIRECTORY_DEFERRAL_LEVEL(
            BROKER,
            GAUGE,
            "1 while followers defer their second write for lack of bandwidth, 2 while leaders do too.",
            "directory"),
    DIRECTORY_UNSORTED_BYTES(BROKER, GAUGE, "Deferred batches whose second write is outstanding.", "directory"),
    DIRECTORY_QUARANTINED_FILES(BROKER, GAUGE, "Files that recovery could not use and has kept.", "directory"),
    ISR_SHRINK_PROPOSALS_TOTAL(
            BROKER, COUNTER, "Proposals of this broker's leaders to remove a lagging or disconnected follower."),
    GROUP_MEMORY_BYTES(BROKER, GAUGE, "Estimated heap of the consumer groups, which `group.memory.bytes` limits."),
    TRANSACTION_MEMORY_BYTES(
            BROKER, GAUGE, "Estimated heap of the transactional IDs, which `transaction.memory.bytes` limits."),
    TRANSACTIONS_TOTAL(
            BROKER,
            COUNTER,
            "Decisions that this broker's coordinators have written: `commit`, `abort` or `timeout`.",
            "outcome"),
    CONTROLLER_CONNECTED(BROKER, GAUGE, "1 if the broker knows the active controller."),
    RETENTION_PAUSED(
            BROKER,
            GAUGE,
            "1 if retention waits for `reason`. With `no_lease` or `retained_logs`, the broker deletes nothing. With `no_cluster_time`, ages count from its start.",
            "reason"),
    CLOCK_SKEW_SECONDS(
            BROKER,
            GAUGE,
            "How far a node's clock is ahead of the median of the clocks that the broker knows.",
            "node"),
    PEER_LATE_RATIO(
            BROKER,
            GAUGE,
            "The share of the last 10 s in which the [probes](../internals/broker-health.md) to a peer were late.",
            "peer"),
    PEER_UNREACHABLE(BROKER, GAUGE, "1 if an unfenced peer does not answer probes.", "peer"),
    REPLICAS(
            BROKER,
            GAUGE,
            "Replicas that are assigned to the broker, as `leader`, `follower` in the ISR, or `out_of_sync`.",
            "state"),
    BACKFILL_REPLICAS(BROKER, GAUGE, "Replicas that copy older records from their peers, in a rebuild or a move."),
    BACKFILL_REMAINING_BYTES(BROKER, GAUGE, "What those replicas have yet to copy."),
    BACKFILL_BYTES_PER_SECOND(BROKER, GAUGE, "How fast the remaining bytes fell in the last 30 s."),
    BACKFILL_REMAINING_SECONDS(BROKER, GAUGE, "The time left at that rate. Infinite while nothing is copied."),
    REMOTE_STORE_AVAILABLE(BROKER, GAUGE, "1 if the object store is the cluster's, and its latest probe succeeded."),
    REMOTE_UPLOAD_BACKLOG_BYTES(BROKER, GAUGE, "Committed batches of led tiered partitions that no object has yet."),
    REMOTE_REQUESTS_TOTAL(
            BROKER, COUNTER, "Requests to the object store: `put`, `get`, `list` or `delete`.", "operation"),
    REMOTE_FAILED_REQUESTS_TOTAL(BROKER, COUNTER, "Those that failed.", "operation"),
    REMOTE_TRANSFERRED_BYTES_TOTAL(BROKER, COUNTER, "Their bytes. Each upload is also read back.", "operation"),
    REMOTE_DAMAGED_READS_TOTAL(
            BROKER, COUNTER, "Reads and daily listings that found an object missing, corrupt or unreadable."),
    REMOTE_MEMORY_BYTES(BROKER, GAUGE, "Memory that is reserved for `reads` and `uploads`.", "use"),
    COMPACTION_PASSES_TOTAL(
            BROKER,
            COUNTER,
            "Passes of [compaction](../concepts/compaction.md). The `result` is `completed` or `aborted`.",
            "result"),
    COMPACTION_BYTES_TOTAL(BROKER, COUNTER, "The batches that those passes have `read` and `written`.", "direction"),
    TOPIC_SIZE_BYTES(BROKER, GAUGE, "Size of the broker's replicas of a topic.", "topic"),
    PARTITION_HIGH_WATERMARK(
            BROKER, GAUGE, "The offset after the last committed record. Reported by the leader.", "topic", "partition"),
    GROUP_COMMITTED_OFFSET(
            BROKER, GAUGE, "A group's committed offset. Reported by its coordinator.", "group", "topic", "partition"),
    CONTROLLER_ACTIVE(CONTROLLER, GAUGE, "1 on the active controller."),
    CONTROLLER_TERM(CONTROLLER, GAUGE, "The Raft term."),
    METADATA_COMMIT_DURATION_SECONDS(CONTROLLER, HISTOGRAM, "Time from proposing a metadata entry to its commit."),
    METADATA_OLDEST_UNCOMMITTED_AGE_SECONDS(
            CONTROLLER, GAUGE, "Age of the oldest proposed entry that has not committed, or 0."),
    CLUSTER_BROKERS(
            CONTROLLER,
            GAUGE,
            "Registered brokers that are `serving`, `shutting_down` or `fenced`. Active controller only.",
            "state"),
    CLUSTER_BROKER_IMPAIRED(
            CONTROLLER,
            GAUGE,
            "1 while a broker is demoted for a `slow_network`, a `slow_process` or `unreachable_peers`. Active controller only.",
            "broker",
            "cause"),
    CLUSTER_BROKER_AWAITED_PARTITIONS(
            CONTROLLER,
            GAUGE,
            "Partitions without a leader whose recovery election waits for this broker. Active controller only.",
            "broker"),
    CLUSTER_PARTITIONS(
            CONTROLLER,
            GAUGE,
            "Partitions by their worst state: `offline`, `under_min_isr`, `under_replicated` or `healthy`. Active controller only.",
            "state"),
    CLUSTER_SUBSTITUTES(
            CONTROLLER,
            GAUGE,
            "Substitute replicas that are `temporary`, `permanent` or `retiring`. Active controller only.",
            "role"),
    CLUSTER_VERSION(CONTROLLER, GAUGE, "The version that every node supports. Active controller only."),
    CLUSTER_REASSIGNMENTS(CONTROLLER, GAUGE, "Partitions that are being reassigned. Active controller only."),
    ISR_CHANGES_TOTAL(CONTROLLER, COUNTER, "Decisions to `shrink` or `expand` an ISR.", "change"),
    LEADER_CHANGES_TOTAL(CONTROLLER, COUNTER, "Decisions that changed a partition's leader."),
    FORCED_ELECTIONS_TOTAL(CONTROLLER, COUNTER, "Forced elections, which may lose records."),
    STALE_REQUESTS_TOTAL(
            CONTROLLER, COUNTER, "Control requests that were refused for an outdated epoch or topic ID.", "reason");

    enum Type {
        COUNTER,
        GAUGE,
        HISTOGRAM
    }

    /** Null for both roles. */
    final @Nullable Role role;

    final Type type;
    final String help;

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    final List<String> labelNames;

    Metric(@Nullable Role role, Type type, String help, String... labelNames) {
        this.role = role;
        this.type = type;
        this.help = help;
        this.labelNames = List.of(labelNames);
    }

    String getName() {
        return "runflat_" + name().toLowerCase(Locale.ROOT);
    }
}
