package io.runflat.server.metrics;

import io.runflat.common.Clock;
import io.runflat.kafka.KafkaServer;
import io.runflat.kafka.traffic.ByteCounts;
import io.runflat.kafka.traffic.TrafficSnapshot;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.server.config.NodeConfig;
import io.runflat.server.node.BrokerNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The bytes by topic, client ID and user. */
record TrafficMetrics(NodeConfig config, BrokerNode node, KafkaServer kafkaServer) implements MetricSource {
    private static final int SERIES_PER_NAME = 2;

    static TrafficSnapshot createSnapshot(BrokerNode node, KafkaServer kafkaServer) {
        return kafkaServer
                .getMetrics()
                .getTraffic()
                .createSnapshot(
                        topicId -> {
                            TopicInfo topic =
                                    node.getShards().getImage().topics().get(topicId);
                            return topic == null ? null : topic.name();
                        },
                        Clock.SYSTEM.getMonotonicMs());
    }

    @Override
    public void collectMetrics(Scrape scrape) {
        TrafficSnapshot snapshot = createSnapshot(node, kafkaServer);
        addCounters(scrape, Metric.TOPIC_BYTES_TOTAL, snapshot.topics());
        ClusterImage image = node.getLifecycle().getImage();
        if (config.exposesClientNames(image.security().acls())) {
            addCounters(scrape, Metric.CLIENT_BYTES_TOTAL, snapshot.clients());
            addCounters(scrape, Metric.USER_BYTES_TOTAL, snapshot.users());
        }
    }

    /** A low {@code metrics.max.series} keeps the largest counters. */
    private void addCounters(Scrape scrape, Metric metric, TrafficSnapshot.Counters counters) {
        List<Map.Entry<String, ByteCounts>> entries = counters.byName().entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().getSum()))
                .toList();
        scrape.limitSeries(entries, config.getMaxMetricSeriesCount() / SERIES_PER_NAME)
                .forEach(entry -> addCounts(scrape, metric, entry.getKey(), entry.getValue()));
        addCounts(scrape, Metric.UNATTRIBUTED_BYTES_TOTAL, metric.labelNames.getFirst(), counters.unattributed());
    }

    private static void addCounts(Scrape scrape, Metric metric, String name, ByteCounts counts) {
        scrape.addValue(metric, counts.producedBytes(), name, "produce");
        scrape.addValue(metric, counts.fetchedBytes(), name, "fetch");
    }
}
