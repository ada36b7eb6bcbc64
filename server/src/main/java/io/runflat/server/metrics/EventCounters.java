package io.runflat.server.metrics;

import io.runflat.common.CodeProbes;
import io.runflat.server.config.Role;
import java.util.List;
import java.util.Map;

/**
 * Exports {@link CodeProbes}. Events that alerts use get a stable name and start at 0, so that the first one counts.
 */
record EventCounters(Role role) implements MetricSource {
    record NamedEvent(String probeName, Metric metric, Object... labelValues) {}

    static final List<NamedEvent> NAMED_EVENTS = List.of(
            new NamedEvent("controller.isr_shrunk", Metric.ISR_CHANGES_TOTAL, "shrink"),
            new NamedEvent("controller.isr_expanded", Metric.ISR_CHANGES_TOTAL, "expand"),
            new NamedEvent("controller.leader_changed", Metric.LEADER_CHANGES_TOTAL),
            new NamedEvent("controller.forced_election", Metric.FORCED_ELECTIONS_TOTAL),
            new NamedEvent(
                    "controller.proposal_for_deleted_topic", Metric.STALE_REQUESTS_TOTAL, "proposal_for_deleted_topic"),
            new NamedEvent(
                    "controller.proposal_with_stale_broker_epoch",
                    Metric.STALE_REQUESTS_TOTAL,
                    "proposal_with_stale_broker_epoch"),
            new NamedEvent(
                    "controller.proposal_with_stale_leader_epoch",
                    Metric.STALE_REQUESTS_TOTAL,
                    "proposal_with_stale_leader_epoch"),
            new NamedEvent(
                    "controller.proposal_with_stale_partition_epoch",
                    Metric.STALE_REQUESTS_TOTAL,
                    "proposal_with_stale_partition_epoch"),
            new NamedEvent(
                    "controller.election_with_stale_leader_epoch",
                    Metric.STALE_REQUESTS_TOTAL,
                    "election_with_stale_leader_epoch"),
            new NamedEvent("controller.stale_heartbeat", Metric.STALE_REQUESTS_TOTAL, "stale_heartbeat"),
            new NamedEvent("controller.stale_recovery_answer", Metric.STALE_REQUESTS_TOTAL, "stale_recovery_answer"),
            new NamedEvent("controller.stale_registration", Metric.STALE_REQUESTS_TOTAL, "stale_registration"),
            // Includes a missing file that the log still needs. Index slots are not synced, so their loss is no damage.
            new NamedEvent("storage.segment_corruption", Metric.STORAGE_DAMAGE_TOTAL, "segment_corruption"),
            new NamedEvent("storage.wal_corruption", Metric.STORAGE_DAMAGE_TOTAL, "wal_corruption"),
            new NamedEvent("storage.wal_file_missing", Metric.STORAGE_DAMAGE_TOTAL, "wal_file_missing"),
            new NamedEvent("storage.synced_data_lost", Metric.STORAGE_DAMAGE_TOTAL, "synced_data_lost"),
            new NamedEvent("storage.segment_missing_at_start", Metric.STORAGE_DAMAGE_TOTAL, "segment_missing_at_start"),
            new NamedEvent("kafka.authorization_denied", Metric.AUTHORIZATION_DENIALS_TOTAL),
            new NamedEvent("groups.transaction_committed", Metric.TRANSACTIONS_TOTAL, "commit"),
            new NamedEvent("groups.transaction_aborted", Metric.TRANSACTIONS_TOTAL, "abort"),
            new NamedEvent("groups.transaction_timed_out", Metric.TRANSACTIONS_TOTAL, "timeout"),
            new NamedEvent("storage.scrub_pass", Metric.SCRUB_PASSES_TOTAL),
            new NamedEvent("replication.new_producer_refused", Metric.PRODUCER_LIMIT_REFUSALS_TOTAL),
            new NamedEvent("replication.range_lost", Metric.LOST_RANGES_TOTAL),
            new NamedEvent("replication.isr_shrink_proposed", Metric.ISR_SHRINK_PROPOSALS_TOTAL),
            new NamedEvent("replication.range_repaired", Metric.REPAIRED_RANGES_TOTAL));

    @Override
    public void collectMetrics(Scrape scrape) {
        Map<String, Long> counts = CodeProbes.getCounts();
        counts.forEach((name, count) -> scrape.addValue(Metric.EVENTS_TOTAL, count, name));
        for (NamedEvent event : NAMED_EVENTS) {
            if (event.metric().role == role) {
                scrape.addValue(event.metric(), counts.getOrDefault(event.probeName(), 0L), event.labelValues());
            }
        }
    }
}
