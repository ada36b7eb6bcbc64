package io.runflat.server.metrics;

import io.runflat.common.DirectoryHealth;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.protocol.HealthReport;
import io.runflat.kafka.KafkaServer;
import io.runflat.kafka.connection.RequestMetrics;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.lifecycle.BrokerLifecycle;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.compaction.CompactionWorker;
import io.runflat.replication.status.BackfillProgress;
import io.runflat.server.config.NodeConfig;
import io.runflat.server.node.BrokerNode;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.storage.remote.StoreClient;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

/** The requests, directories and role of a broker. Reads only thread-safe state. */
record BrokerMetrics(NodeConfig config, BrokerNode node, KafkaServer kafkaServer) implements MetricSource {
    private enum ReplicaState {
        LEADER,
        FOLLOWER,
        OUT_OF_SYNC
    }

    /** A degraded or full directory leaves the broker ready: it still serves reads and redirects producers. */
    Optional<String> findReadinessProblem() {
        BrokerInfo broker = node.getLifecycle().getImage().brokers().get(config.getNodeId());
        if (broker == null || broker.fenced()) {
            return Optional.of("the broker is fenced");
        }
        if (node.getLifecycle().getPeerMonitor().isIsolated()) {
            return Optional.of("the broker is cut off from the controllers and sends its clients elsewhere");
        }
        if (node.getLifecycle().getPeerMonitor().getMinority() != null) {
            return Optional.of("the broker is cut off from the controllers and from at least half of the brokers");
        }
        boolean haveAllFailed =
                node.getDirectories().stream().allMatch(directory -> directory.getHealth() == DirectoryHealth.FAILED);
        return haveAllFailed ? Optional.of("every directory of log.dirs has failed") : Optional.empty();
    }

    @Override
    public void collectMetrics(Scrape scrape) {
        collectRequestMetrics(scrape);
        collectRetentionMetrics(scrape);
        collectPeerMetrics(scrape);
        config.getDirectories().forEach(path -> collectDirectoryMetrics(scrape, path));
        ClusterImage image = node.getLifecycle().getImage();
        collectBackfillMetrics(scrape);
        collectCompactionMetrics(scrape);
        collectRemoteMetrics(scrape);
        scrape.addValue(Metric.METADATA_VERSION, image.version());
        scrape.addValue(Metric.GROUP_MEMORY_BYTES, node.getGroupCoordinators().getMemoryBytes());
        scrape.addValue(
                Metric.TRANSACTION_MEMORY_BYTES,
                node.getGroupCoordinators().getTransactions().getMemoryBytes());
        scrape.addFlag(
                Metric.CONTROLLER_CONNECTED, node.getLifecycle().getActiveControllerId() != MetadataLog.NO_LEADER);
        scrape.addCounts(
                Metric.REPLICAS,
                ReplicaState.class,
                image.topics().values().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .filter(partition -> partition.replicas().contains(config.getNodeId()))
                        .map(this::getReplicaState));
    }

    private void collectRetentionMetrics(Scrape scrape) {
        BrokerLifecycle lifecycle = node.getLifecycle();
        scrape.addFlag(Metric.RETENTION_PAUSED, !lifecycle.hasLease(), "no_lease");
        scrape.addFlag(
                Metric.RETENTION_PAUSED,
                lifecycle.getImage().overrides().retainsUnassignedLogs(config.getNodeId()),
                "retained_logs");
        scrape.addFlag(Metric.RETENTION_PAUSED, lifecycle.getClusterClock().getTime() == null, "no_cluster_time");
    }

    private void collectPeerMetrics(Scrape scrape) {
        node.getLifecycle()
                .getWallClocks()
                .getSkewsMs()
                .forEach((name, skewMs) -> scrape.addValue(Metric.CLOCK_SKEW_SECONDS, skewMs / 1e3, name));
        for (HealthReport.Peer peer : node.getLifecycle().getPeerMonitor().listPeerReports()) {
            if (peer.lateTime() != null) {
                scrape.addValue(
                        Metric.PEER_LATE_RATIO,
                        (double) peer.lateTime().totalMs() / HealthReport.WINDOW_MS,
                        peer.brokerId());
            }
            scrape.addFlag(Metric.PEER_UNREACHABLE, peer.unreachable(), peer.brokerId());
        }
    }

    private ReplicaState getReplicaState(PartitionInfo partition) {
        if (partition.leader() == config.getNodeId()) {
            return ReplicaState.LEADER;
        }
        return partition.isr().contains(config.getNodeId()) ? ReplicaState.FOLLOWER : ReplicaState.OUT_OF_SYNC;
    }

    private void collectBackfillMetrics(Scrape scrape) {
        BackfillProgress backfill = node.getBackfillProgress();
        scrape.addValue(Metric.BACKFILL_REPLICAS, backfill.replicas().size());
        scrape.addValue(Metric.BACKFILL_REMAINING_BYTES, backfill.getRemainingBytes());
        scrape.addValue(Metric.BACKFILL_BYTES_PER_SECOND, backfill.bytesPerSecond());
        Long remainingSeconds = backfill.estimateRemainingSeconds();
        scrape.addValue(
                Metric.BACKFILL_REMAINING_SECONDS,
                remainingSeconds == null ? Double.POSITIVE_INFINITY : remainingSeconds);
    }

    private void collectRemoteMetrics(Scrape scrape) {
        RemoteStorage storage = node.findRemoteStorage();
        if (storage == null) {
            if (node.getLifecycle().getImage().remoteStorage().storeId() != null) {
                scrape.addFlag(Metric.REMOTE_STORE_AVAILABLE, false);
            }
            return;
        }
        StoreClient client = storage.getClient();
        scrape.addFlag(Metric.REMOTE_STORE_AVAILABLE, client.isAvailable());
        scrape.addValue(Metric.REMOTE_UPLOAD_BACKLOG_BYTES, node.getUploadBacklogBytes());
        for (StoreClient.Operation operation : StoreClient.Operation.values()) {
            scrape.addValue(Metric.REMOTE_REQUESTS_TOTAL, client.getRequestCount(operation), operation);
            scrape.addValue(Metric.REMOTE_FAILED_REQUESTS_TOTAL, client.getFailureCount(operation), operation);
            scrape.addValue(Metric.REMOTE_TRANSFERRED_BYTES_TOTAL, client.getByteCount(operation), operation);
        }
        scrape.addValue(Metric.REMOTE_DAMAGED_READS_TOTAL, client.getDamageCount());
        scrape.addValue(Metric.REMOTE_MEMORY_BYTES, storage.getReadMemoryBytes(), "reads");
        scrape.addValue(Metric.REMOTE_MEMORY_BYTES, storage.getUploadMemoryBytes(), "uploads");
    }

    private void collectCompactionMetrics(Scrape scrape) {
        CompactionWorker.Statistics totals = node.getCompactionStatistics();
        scrape.addValue(Metric.COMPACTION_PASSES_TOTAL, totals.passCount(), "completed");
        scrape.addValue(Metric.COMPACTION_PASSES_TOTAL, totals.abortedPassCount(), "aborted");
        scrape.addValue(Metric.COMPACTION_BYTES_TOTAL, totals.readBytes(), "read");
        scrape.addValue(Metric.COMPACTION_BYTES_TOTAL, totals.writtenBytes(), "written");
    }

    private void collectRequestMetrics(Scrape scrape) {
        RequestMetrics requests = kafkaServer.getMetrics();
        requests.forEachRequestLatency(
                (api, latencies) -> scrape.addHistogram(Metric.REQUEST_DURATION_SECONDS, latencies, api));
        requests.forEachProduceError((error, count) -> scrape.addValue(Metric.PRODUCE_ERRORS_TOTAL, count, error));
        scrape.addHistogram(Metric.COMMIT_DURATION_SECONDS, requests.getCommitLatency());
        scrape.addValue(Metric.PRODUCED_BYTES_TOTAL, requests.getProducedBytes());
        scrape.addValue(Metric.FETCHED_BYTES_TOTAL, requests.getFetchedBytes());
        scrape.addValue(Metric.CLIENT_CONNECTIONS, kafkaServer.getConnectionCount());
        for (ClientMemory.Pool pool : ClientMemory.Pool.values()) {
            ClientMemoryBudget budget = kafkaServer.getMemory().getBudget(pool);
            String name = pool.name().toLowerCase(Locale.ROOT);
            scrape.addValue(Metric.QUEUE_USED_BYTES, budget.getUsedBytes(), name);
            scrape.addValue(Metric.QUEUE_LIMIT_BYTES, budget.getLimitBytes(), name);
        }
    }

    /** A directory that could not be opened counts as failed. */
    static DirectoryHealth getDirectoryHealth(BrokerNode node, Path path) {
        return findDirectory(node, path).map(DataDirectory::getHealth).orElse(DirectoryHealth.FAILED);
    }

    private static Optional<DataDirectory> findDirectory(BrokerNode node, Path path) {
        return node.getDirectories().stream()
                .filter(candidate -> candidate.getPath().equals(path))
                .findFirst();
    }

    private void collectDirectoryMetrics(Scrape scrape, Path path) {
        Optional<DataDirectory> directory = findDirectory(node, path);
        DirectoryHealth health = getDirectoryHealth(node, path);
        for (DirectoryHealth state : DirectoryHealth.values()) {
            scrape.addFlag(Metric.DIRECTORY_STATE, state == health, path, state);
        }
        directory.map(DataDirectory::getBackgroundLimit).ifPresent(limit -> {
            scrape.addValue(
                    Metric.DIRECTORY_BACKGROUND_LIMIT_BYTES_PER_SECOND, limit.bytesPerSecond(), path, limit.reason());
            limit.grantedBytes()
                    .forEach((workClass, byteCount) ->
                            scrape.addValue(Metric.DIRECTORY_BACKGROUND_BYTES_TOTAL, byteCount, path, workClass));
        });
        directory.ifPresent(
                open -> scrape.addValue(Metric.DIRECTORY_SCRUB_AGE_SECONDS, open.getScrubAgeMs() / 1e3, path));
        scrape.addValue(
                Metric.DIRECTORY_DAMAGED_REPLICAS,
                directory.map(open -> open.getDamagedPartitions().size()).orElse(0),
                path);
        scrape.addValue(
                Metric.DIRECTORY_DEFERRAL_LEVEL,
                directory.map(open -> open.getDeferralLevel().ordinal()).orElse(0),
                path);
        scrape.addValue(
                Metric.DIRECTORY_UNSORTED_BYTES,
                directory.map(DataDirectory::getUnsortedBytes).orElse(0L),
                path);
        scrape.addValue(
                Metric.DIRECTORY_QUARANTINED_FILES,
                directory.map(DataDirectory::getQuarantinedFileCount).orElse(0),
                path);
        scrape.addValue(
                Metric.DIRECTORY_PINNED_BYTES,
                directory.map(DataDirectory::getPinnedBytes).orElse(0L),
                path);
        scrape.addValue(
                Metric.DIRECTORY_PINNED_LIMIT_BYTES,
                config.createStorageConfig(/* volumeBytes= */ 0).memory().getPinnedLimitBytes(),
                path);
    }
}
