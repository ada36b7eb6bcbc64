package io.runflat.controller.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.HealthReport;
import io.runflat.control.protocol.HealthReport.LateTime;
import io.runflat.control.protocol.HealthReport.Peer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkDelaysTest {
    @ParameterizedTest
    @CsvSource({"299, 0, false", "300, 0, true", "800, 200, true", "800, 201, false", "10000, 10000, false"})
    void outlierIsLateRepeatedlyAndFourTimesAsLongAsTheOthers(int repeatedMs, int otherTotalMs, boolean isOutlier) {
        LinkDelays delays = createDelays(repeatedMs, repeatedMs, otherTotalMs, 0, 0);

        assertThat(delays.findOutlier(1) != null).isEqualTo(isOutlier);
        assertThat(delays.findOutlier(2)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"2000, 9, 0, true", "2000, 50, 0, false", "2000, 50, 30, true", "0, 50, 0, true"})
    void bulkLoadExplainsOnlyANetworkDelayOfTheBusiestBroker(
            int outboundMs, int megabytesPerSecond, int otherMegabytesPerSecond, boolean isOutlier) {
        LinkDelays delays = createDelays(2_000, outboundMs, 0, megabytesPerSecond, otherMegabytesPerSecond);

        assertThat(delays.findOutlier(1) != null).isEqualTo(isOutlier);
    }

    /** A broker of release 0.4.0 reports no round trip. */
    @ParameterizedTest
    @CsvSource({"60, 30, true", "59, 30, false", "600, , false"})
    void roundTripsCountIfAllBrokersReportThem(int roundTripMs, Integer otherRoundTripMs, boolean isOutlier) {
        LateTime slow = new LateTime(6_000, 6_000, roundTripMs);
        Peer third = new Peer(3, false, new LateTime(3_000, 3_000, otherRoundTripMs));
        LinkDelays delays = new LinkDelays(new TreeMap<>(Map.of(
                1, createReport(0, new Peer(2, false, slow), new Peer(3, false, slow)),
                2, createReport(0, third),
                3, createReport(0))));

        assertThat(delays.findOutlier(1) != null).isEqualTo(isOutlier);
    }

    @Test
    void pausesOfAPeerDoNotHideASlowBroker() {
        LateTime slow = new LateTime(10_000, 10_000, 50);
        LinkDelays delays = new LinkDelays(new TreeMap<>(Map.of(
                1, createReport(0, new Peer(2, false, slow), new Peer(3, false, slow)),
                2, createReport(0),
                3, createReport(0, new Peer(2, false, new LateTime(1_250, 750, 500))))));

        assertThat(delays.findOutlier(1)).isNotNull();
        assertThat(delays.isMuchFaster(3, 1)).isTrue();
    }

    /** The first two values apply to both links of broker 1. The third link has had one late probe. */
    private static LinkDelays createDelays(
            int inboundMs, int outboundMs, int otherTotalMs, int megabytesPerSecond, int otherMegabytesPerSecond) {
        LateTime outbound = new LateTime(outboundMs, outboundMs, 20);
        Peer first = new Peer(1, false, new LateTime(inboundMs, inboundMs, 20));
        return new LinkDelays(new TreeMap<>(Map.of(
                1, createReport(megabytesPerSecond, new Peer(2, false, outbound), new Peer(3, false, outbound)),
                2, createReport(otherMegabytesPerSecond, first, new Peer(3, false, new LateTime(otherTotalMs, 0, 20))),
                3, createReport(otherMegabytesPerSecond, first))));
    }

    private static HealthReport createReport(int megabytesPerSecond, Peer... peers) {
        return new HealthReport(0, megabytesPerSecond * 1_000_000L, List.of(peers), null, null);
    }
}
