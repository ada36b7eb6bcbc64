package io.runflat.controller.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.HealthReport;
import io.runflat.control.protocol.HealthReport.Delay;
import io.runflat.metadata.BrokerOverrides;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What distinguishes a slow broker from load, which a simulated process does not have. */
class ClusterHealthTest {
    private static final Delay FAST = new Delay(1, 3, 1, 3);
    private static final Delay SLOW = new Delay(60, 70, 60, 70);

    @ParameterizedTest
    @CsvSource({"30, 30, true", "55, 50, true", "70, 30, false", "90, 70, false", "20, 90, false"})
    void slowLinksCountUnlessLoadExplainsThem(int usagePercent, int otherUsagePercent, boolean isOutlier) {
        ClusterHealth health = createHealth(
                FAST,
                FAST,
                SLOW,
                FAST,
                usagePercent,
                otherUsagePercent,
                BrokerOverrides.DEFAULT_SLOW_BROKER_MIN_DELAY_MS);
        assertThat(health.findOutlier(1) != null).isEqualTo(isOutlier);
        assertThat(health.findOutlier(2)).isNull();
    }

    @Test
    void clusterIsStarvedOnlyIfSeveralBrokersWaitForACpu() {
        assertThat(createHealth(new Delay(81, 35, 81, 200), new Delay(3, 35, 3, 60), FAST, FAST, 10, 10, 20)
                        .isStarved())
                .isTrue();
        assertThat(createHealth(new Delay(81, 200, 81, 200), FAST, SLOW, FAST, 10, 10, 20)
                        .isStarved())
                .isFalse();
    }

    @Test
    void schedulingDelayThatNoPeerSeesDoesNotCount() {
        assertThat(createHealth(new Delay(4, 92, 4, 92), FAST, FAST, FAST, 10, 10, 20)
                        .findOutlier(1))
                .isNull();
    }

    /**
     * The first row is a delay of all links that broker 1 reports first, and the next two a packet loss of all links.
     */
    @ParameterizedTest
    @CsvSource({
        "150, 150, 150, 150, false",
        "4, 200, 1, 200, false",
        "90, 286, 86, 88, false",
        "150, 150, 2, 5, true",
        "4, 200, 2, 5, true"
    })
    void outlierIsConclusiveOnlyAboveTheMaximaOfTheOthers(
            int sustainedMs, int recurringMs, int otherMaxMeanMs, int otherMaxPeakMs, boolean isConclusive) {
        Delay delay = new Delay(sustainedMs, recurringMs, sustainedMs, recurringMs);
        Delay otherDelay = new Delay(1, 3, otherMaxMeanMs, otherMaxPeakMs);

        assertThat(createHealth(FAST, FAST, delay, otherDelay, 10, 10, 20)
                        .findOutlier(1)
                        .isConclusive())
                .isEqualTo(isConclusive);
    }

    @ParameterizedTest
    @CsvSource({"40, 50, true", "40, 65, false", "200, 65, true"})
    void demotionThatWouldSaturateTheOthersNeedsAHighDelay(int delayMs, int usagePercent, boolean isUseful) {
        Delay delay = new Delay(delayMs, delayMs, delayMs, delayMs);
        ClusterHealth health = createHealth(FAST, FAST, delay, FAST, usagePercent, usagePercent, 20);

        assertThat(health.isDemotionUseful(health.findOutlier(1))).isEqualTo(isUseful);
    }

    @Test
    void higherMinimumDelayAllowsADistantBroker() {
        assertThat(createHealth(FAST, FAST, SLOW, FAST, 10, 10, 100).findOutlier(1))
                .isNull();
    }

    /** {@code linkDelay} applies to both links of broker 1. */
    private static ClusterHealth createHealth(
            Delay schedulingDelay,
            Delay otherSchedulingDelay,
            Delay linkDelay,
            Delay otherLinkDelay,
            int usagePercent,
            int otherUsagePercent,
            int minDelayMs) {
        var slowPeers = List.of(new HealthReport.Peer(2, linkDelay, false), new HealthReport.Peer(3, linkDelay, false));
        Map<Integer, HealthReport> reports = Map.of(
                1, new HealthReport(schedulingDelay, usagePercent, slowPeers),
                2,
                        new HealthReport(
                                otherSchedulingDelay,
                                otherUsagePercent,
                                List.of(new HealthReport.Peer(3, otherLinkDelay, false))),
                3, new HealthReport(otherSchedulingDelay, otherUsagePercent, List.of()));
        return new ClusterHealth(new TreeMap<>(reports), _ -> minDelayMs);
    }
}
