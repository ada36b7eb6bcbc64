package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.Impairment;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower that cannot serve its consumers well says so, and wakes their fetches. */
class ReaderRedirectTest {
    private static final String RACK = "rack";

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final AtomicInteger notificationCount = new AtomicInteger();

    @BeforeEach
    void startReading() {
        second.rack = RACK;
        second.renewsLease = true;
        cluster.publishImage();
        cluster.commitValues(1);
        cluster.waitUntil(this::canServeReads);
        second.getPartition().addListener(notificationCount::incrementAndGet);
    }

    @Test
    void handoverTargetExpectsADelayedElectionOnlyBriefly() {
        cluster.handoverTarget = 2;
        cluster.publishImage(2);
        assertThat(second.getPartition().isLeadershipExpected()).isTrue();
        cluster.scheduler.runForMs(500);
        cluster.publishImage(2);
        notificationCount.set(0);

        cluster.scheduler.runForMs(500);

        assertThat(second.getPartition().isLeadershipExpected()).isFalse();
        assertThat(notificationCount).hasPositiveValue();
    }

    @Test
    void demotedFollowerServesNoReads() {
        second.impairment = Impairment.SLOW_NETWORK;
        cluster.publishImage();
        assertThat(canServeReads()).isFalse();
        assertThat(notificationCount).hasPositiveValue();

        second.impairment = null;
        cluster.publishImage();
        assertThat(canServeReads()).isTrue();
    }

    @Test
    void followerServesNoReadsWhileItsLeadersMessagesAreLate() {
        cluster.network.setSlowdown(first.endpoint, TimeUnit.MILLISECONDS.toNanos(250), 0);
        confirmHighWatermark();
        assertThat(canServeReads()).as("after one slow round trip").isTrue();
        confirmHighWatermark();
        confirmHighWatermark();
        assertThat(canServeReads()).isFalse();

        cluster.network.clearSlowdowns();
        cluster.scheduler.runForMs(5_000);
        assertThat(canServeReads()).isTrue();
    }

    private void confirmHighWatermark() {
        long timeNanos = second.process.getMonotonicNanos();
        cluster.waitUntil(() -> second.getPartition().confirmHighWatermarkAt(timeNanos));
        cluster.scheduler.runForMs(1);
    }

    private boolean canServeReads() {
        return second.getPartition().canServeFollowerReads(RACK);
    }
}
