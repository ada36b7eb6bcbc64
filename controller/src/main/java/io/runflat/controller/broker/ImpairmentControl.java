package io.runflat.controller.broker;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.HealthReport;
import io.runflat.controller.broker.ClusterHealth.Outlier;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.MetadataState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Marks brokers as impaired from the health reports, and clears the mark after a healthy period. */
final class ImpairmentControl {
    private static final Logger LOG = LoggerFactory.getLogger(ImpairmentControl.class);
    private static final long EVALUATION_INTERVAL_MS = 200;

    /** Outlasts the reports that were created during a pause of the peer. */
    private static final long UNREACHABLE_CONFIRMATION_MS = 600;

    /** A JVM that has just started is slow until its code is compiled. */
    private static final long WARM_UP_MS = 10_000;

    /** CPU starvation is intermittent, so no broker counts as slow for this long after it. */
    private static final long STARVATION_MEMORY_MS = 10_000;

    private static final int BROKERS_PER_SLOW_BROKER = 10;

    /** Allows for one of three racks. */
    private static final int BROKERS_PER_UNREACHABLE_BROKER = 3;

    interface Writer {
        void writeImpairment(BrokerInfo broker, @Nullable Impairment impairment);
    }

    private final MetadataState state;
    private final IntFunction<BrokerSession> getSession;
    private final Writer writer;
    private final LoadDelay loadDelay;
    private final TransferDelay transferDelay = new TransferDelay();
    private long elapsedMs;
    private long remainingStarvationMs;

    ImpairmentControl(MetadataState state, IntFunction<BrokerSession> getSession, Writer writer) {
        this.state = state;
        this.getSession = getSession;
        this.writer = writer;
        this.loadDelay = new LoadDelay(state);
    }

    void advanceTime(long tickMs) {
        elapsedMs += tickMs;
        if (elapsedMs < EVALUATION_INTERVAL_MS) {
            return;
        }
        ClusterHealth health =
                new ClusterHealth(collectReports(_ -> true), state.getBrokerOverrides()::getSlowBrokerMinDelayMs);
        Connectivity connectivity = new Connectivity(collectReports(session -> !session.isUnresponsive()));
        List<BrokerInfo> brokers =
                state.getBrokers().stream().filter(broker -> !broker.fenced()).toList();
        for (BrokerInfo broker : brokers) {
            updateHistory(broker, health, connectivity);
        }
        remainingStarvationMs =
                health.isStarved() ? STARVATION_MEMORY_MS : Math.max(0, remainingStarvationMs - elapsedMs);
        loadDelay.advanceTime(elapsedMs);
        transferDelay.advanceTime(elapsedMs, health);
        elapsedMs = 0;
        demoteUnreachableBroker(brokers, connectivity);
        if (remainingStarvationMs == 0) {
            demoteSlowBroker(brokers, health);
        }
    }

    private SortedMap<Integer, HealthReport> collectReports(Predicate<BrokerSession> isIncluded) {
        SortedMap<Integer, HealthReport> reports = new TreeMap<>();
        for (BrokerInfo broker : state.getBrokers()) {
            BrokerSession session = getSession.apply(broker.id());
            HealthReport report = session.getHealthReport();
            if (report != null && !broker.fenced() && !broker.shuttingDown() && isIncluded.test(session)) {
                reports.put(broker.id(), report);
            }
        }
        return reports;
    }

    private void updateHistory(BrokerInfo broker, ClusterHealth health, Connectivity connectivity) {
        ImpairmentHistory history = getHistory(broker);
        boolean hasLostPeers = countLostPeers(broker, connectivity) > 0;
        Impairment impairment = broker.impairment();
        boolean isRecovering = impairment != null && !hasLostPeers && health.findOutlier(broker.id()) == null;
        history.advanceTime(elapsedMs, isRecovering, hasLostPeers);
        if (impairment != null && history.hasRecovered(impairment)) {
            restoreBroker(broker);
        }
    }

    /**
     * Demotes the broker that has lost the most peers. Of the two ends of one link, it prefers one that is slow anyway.
     */
    private void demoteUnreachableBroker(List<BrokerInfo> brokers, Connectivity connectivity) {
        brokers.stream()
                .filter(broker -> !isUnreachable(broker.id()))
                .max(Comparator.<BrokerInfo>comparingInt(broker -> countLostPeers(broker, connectivity))
                        .thenComparing(broker -> broker.impairment() != null)
                        .thenComparingInt(BrokerInfo::id))
                .filter(broker -> getHistory(broker).getLostPeersMs() >= UNREACHABLE_CONFIRMATION_MS)
                .ifPresent(broker -> {
                    SortedSet<Integer> lostPeers = findLostPeers(broker, connectivity);
                    if (countLostPeers(broker, connectivity) > 0
                            && (countImpaired(true) < Math.ceilDiv(brokers.size(), BROKERS_PER_UNREACHABLE_BROKER)
                                    || restoreBrokerEarly(true))) {
                        CodeProbes.recordHit("controller.unreachable_broker_demoted");
                        demoteBroker(
                                broker.id(),
                                Impairment.UNREACHABLE_PEERS,
                                lostPeers.isEmpty()
                                        ? "its large messages do not reach the active controller"
                                        : "it cannot exchange messages with brokers " + lostPeers);
                    }
                });
    }

    private void demoteSlowBroker(List<BrokerInfo> brokers, ClusterHealth health) {
        brokers.stream()
                .filter(broker -> state.getBroker(broker.id()).impairment() == null
                        && getSession.apply(broker.id()).getLiveMs() >= WARM_UP_MS)
                .map(broker -> health.findOutlier(broker.id()))
                .filter(Objects::nonNull)
                .filter(outlier ->
                        !loadDelay.matchOutlier(outlier, health) && !transferDelay.matchOutlier(outlier, health))
                .filter(outlier -> outlier.isConclusive() && health.isDemotionUseful(outlier))
                .max(Comparator.comparingInt(Outlier::delayMs))
                .filter(_ -> countImpaired(false) < Math.ceilDiv(brokers.size(), BROKERS_PER_SLOW_BROKER)
                        || restoreBrokerEarly(false))
                .ifPresent(outlier -> {
                    CodeProbes.recordHit("controller.slow_broker_demoted");
                    loadDelay.recordDemotion(outlier, health);
                    transferDelay.recordDemotion(outlier, health);
                    demoteBroker(outlier.brokerId(), outlier.impairment(), outlier.description());
                });
    }

    /**
     * Restores a broker that has been healthy for long enough, so that one with a current fault of the same kind can be
     * demoted. Returns whether there was one.
     */
    private boolean restoreBrokerEarly(boolean unreachable) {
        for (BrokerInfo broker : state.getBrokers()) {
            if (!broker.fenced()
                    && broker.impairment() != null
                    && isUnreachable(broker.id()) == unreachable
                    && getHistory(broker).mayRecoverEarly(unreachable)) {
                restoreBroker(broker);
                return true;
            }
        }
        return false;
    }

    private void restoreBroker(BrokerInfo broker) {
        CodeProbes.recordHit("controller.impairment_cleared");
        LOG.info("Broker {} has recovered from {}", broker.id(), broker.impairment());
        getHistory(broker).recordRecovery();
        writer.writeImpairment(broker, null);
    }

    private void demoteBroker(int brokerId, Impairment impairment, String reason) {
        LOG.warn("Broker {} is demoted for {}: {}", brokerId, impairment, reason);
        BrokerInfo broker = state.getBroker(brokerId);
        getHistory(broker).recordDemotion(broker.impairment());
        writer.writeImpairment(broker, impairment);
    }

    /** The controller counts as a peer, because a leader cannot change an ISR without it. */
    private int countLostPeers(BrokerInfo broker, Connectivity connectivity) {
        return findLostPeers(broker, connectivity).size() + (connectivity.hasLostController(broker.id()) ? 1 : 0);
    }

    /** Broken links to a peer that is already demoted as unreachable do not count against this broker. */
    private SortedSet<Integer> findLostPeers(BrokerInfo broker, Connectivity connectivity) {
        return connectivity.findLostPeers(broker.id(), this::isUnreachable);
    }

    private boolean isUnreachable(int brokerId) {
        return state.getBroker(brokerId).impairment() == Impairment.UNREACHABLE_PEERS;
    }

    private long countImpaired(boolean unreachable) {
        return state.getBrokers().stream()
                .filter(broker ->
                        !broker.fenced() && broker.impairment() != null && isUnreachable(broker.id()) == unreachable)
                .count();
    }

    private ImpairmentHistory getHistory(BrokerInfo broker) {
        return getSession.apply(broker.id()).getImpairmentHistory();
    }
}
