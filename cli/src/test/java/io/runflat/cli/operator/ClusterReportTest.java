package io.runflat.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.cli.operator.ClusterReport.Health;
import io.runflat.common.Endpoint;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.Impairment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClusterReportTest {
    @Test
    void clusterWithoutTopicsIsAvailableOnlyWithAServingBroker() {
        assertThat(getHealth(Map.of())).isEqualTo(Health.UNAVAILABLE);
        assertThat(getHealth(Map.of(1, createBroker(true)))).isEqualTo(Health.UNAVAILABLE);
        assertThat(getHealth(Map.of(1, createBroker(false)))).isEqualTo(Health.HEALTHY);
    }

    @Test
    void namesAnImpairedBrokerAndTheCause() {
        var broker = new BrokerInfo(
                1,
                1,
                null,
                Map.of(),
                new Endpoint("broker", 9093),
                1,
                List.of(),
                false,
                false,
                Impairment.SLOW_NETWORK);
        assertThat(createReport(Map.of(1, broker)).describeHealth())
                .startsWith("DEGRADED")
                .endsWith("broker 1 is demoted for SLOW_NETWORK");
    }

    private static BrokerInfo createBroker(boolean isFenced) {
        return new BrokerInfo(1, 1, null, Map.of(), new Endpoint("broker", 9093), 1, List.of(), isFenced, false);
    }

    private static Health getHealth(Map<Integer, BrokerInfo> brokers) {
        return createReport(brokers).health();
    }

    private static ClusterReport createReport(Map<Integer, BrokerInfo> brokers) {
        ClusterImage image = new ClusterImage(1, 1, new TreeMap<>(brokers), new TreeMap<>(), new TreeMap<>());
        var controller = new ClusterSession.Controller(101, "controller:9093", "active", 1L);
        return ClusterReport.createReport("test", image, List.of(controller), Map.of());
    }
}
