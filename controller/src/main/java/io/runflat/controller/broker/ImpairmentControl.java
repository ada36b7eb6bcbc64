package io.runflat.controller.broker;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.HealthReport;
import io.runflat.controller.partition.BrokerLink;
import io.runflat.controller.partition.PartitionControl;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Marks brokers as impaired from the health reports, and clears the mark after a healthy period. */
final class ImpairmentControl {
    private static final Logger LOG = LoggerFactory.getLogger(ImpairmentControl.class);
    private static final long EVALUATION_INTERVAL_MS = 200;

    /** Outlasts the reports that were created during a pause of the peer. */
    private static final long UNREACHABLE_CONFIRMATION_MS = 600;

    /** Allows for one of three racks. */
    private static final int BROKERS_PER_UNREACHABLE_BROKER = 3;

    /** Lets the receivers report the load of one round of handovers before the next. */
    private static final long HANDOVER_INTERVAL_MS = 2_000;

    interface Writer {
        void writeImpairment(BrokerInfo broker, @Nullable Impairment impairment);
    }

    private final MetadataState state;
    private final IntFunction<BrokerSession> getSession;
    private final PartitionControl partitions;
    private final Writer writer;
    private final SlowBrokers slowBrokers = new SlowBrokers();
    private Map<BrokerLink, Long> brokenLinkAgesMs = Map.of();
    private long elapsedMs;
    private long handoverAgeMs;

    ImpairmentControl(
            MetadataState state, IntFunction<BrokerSession> getSession, PartitionControl partitions, Writer writer) {
        this.state = state;
        this.getSession = getSession;
        this.partitions = partitions;
        this.writer = writer;
    }

    void advanceTime(long tickMs) {
        elapsedMs += tickMs;
        if (elapsedMs < EVALUATION_INTERVAL_MS) {
            return;
        }
        Connectivity connectivity = new Connectivity(collectReports(session -> !session.isUnresponsive()));
        listUnfencedBrokers().forEach(broker -> updateHistory(broker, connectivity));
        demoteUnreachableBroker(connectivity);
        updateBrokenLinks(connectivity);
        updateSlowBrokers();
        elapsedMs = 0;
    }

    private List<BrokerInfo> listUnfencedBrokers() {
        return state.getBrokers().stream().filter(broker -> !broker.fenced()).toList();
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

    private void updateSlowBrokers() {
        SortedMap<Integer, HealthReport> reports = collectReports(_ -> true);
        LinkDelays delays = new LinkDelays(reports);
        boolean hasDemoted = slowBrokers.advanceTime(elapsedMs, listUnfencedBrokers(), delays);
        for (BrokerInfo broker : listUnfencedBrokers()) {
            if (!isUnreachable(broker.id()) && broker.impairment() != slowBrokers.getCause(broker)) {
                writeSlowCause(broker);
            }
        }
        handoverAgeMs += elapsedMs;
        if (hasDemoted || handoverAgeMs >= HANDOVER_INTERVAL_MS) {
            handoverAgeMs = 0;
            LeaderReceivers receivers = new LeaderReceivers(reports, state.getPartitionCount());
            for (BrokerInfo broker : listUnfencedBrokers()) {
                if (broker.isSlow()) {
                    int retainedCount = handOverLeaderships(broker, receivers, delays);
                    if (hasDemoted && retainedCount > 0) {
                        LOG.warn(
                                "Slow broker {} still leads {} partitions, which have no faster ISR member with spare CPU",
                                broker.id(),
                                retainedCount);
                    }
                }
            }
        }
    }

    /** Returns how many leaderships stay with {@code slowBroker}. */
    private int handOverLeaderships(BrokerInfo slowBroker, LeaderReceivers receivers, LinkDelays delays) {
        return partitions.handOverLeaderships(slowBroker.id(), candidateIds -> {
            int receiverId = receivers.selectReceiver(candidateIds, id -> delays.isMuchFaster(id, slowBroker.id()));
            if (receiverId != PartitionInfo.NO_BROKER) {
                slowBrokers.recordHandover(slowBroker, state.getBroker(receiverId));
            }
            return receiverId;
        });
    }

    /** Replaces the broker's impairment by that of {@link #slowBrokers}, which may be none. */
    private void writeSlowCause(BrokerInfo broker) {
        if (broker.impairment() != null) {
            CodeProbes.recordHit("controller.impairment_cleared");
            LOG.info("Broker {} has recovered from {}", broker.id(), broker.impairment());
        }
        writer.writeImpairment(broker, slowBrokers.getCause(broker));
    }

    private void updateBrokenLinks(Connectivity connectivity) {
        Map<BrokerLink, Long> agesMs = new HashMap<>();
        connectivity
                .listBrokenLinks()
                .forEach(link -> agesMs.put(link, brokenLinkAgesMs.getOrDefault(link, 0L) + elapsedMs));
        brokenLinkAgesMs = agesMs;
        partitions.setBrokenLinks(agesMs.entrySet().stream()
                .filter(entry -> entry.getValue() >= UNREACHABLE_CONFIRMATION_MS)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet()));
    }

    private void updateHistory(BrokerInfo broker, Connectivity connectivity) {
        UnreachableHistory history = getHistory(broker);
        history.advanceTime(elapsedMs, isUnreachable(broker.id()), countLostPeers(broker, connectivity) > 0);
        if (history.hasRecovered()) {
            restoreBroker(broker);
        }
    }

    /**
     * Demotes the broker that has lost the most peers. Of the two ends of one link, it prefers one that is slow anyway.
     */
    private void demoteUnreachableBroker(Connectivity connectivity) {
        List<BrokerInfo> brokers = listUnfencedBrokers();
        BrokerInfo broker = brokers.stream()
                .filter(candidate -> !isUnreachable(candidate.id()))
                .max(Comparator.<BrokerInfo>comparingInt(candidate -> countLostPeers(candidate, connectivity))
                        .thenComparing(BrokerInfo::isSlow)
                        .thenComparingInt(BrokerInfo::id))
                .orElse(null);
        if (broker == null
                || getHistory(broker).getLostPeersMs() < UNREACHABLE_CONFIRMATION_MS
                || countLostPeers(broker, connectivity) == 0) {
            return;
        }
        SortedSet<Integer> lostPeers = findLostPeers(broker, connectivity);
        List<BrokerInfo> demoted =
                brokers.stream().filter(other -> isUnreachable(other.id())).toList();
        if (demoted.size() < Math.ceilDiv(brokers.size(), BROKERS_PER_UNREACHABLE_BROKER)
                || restoreBrokerEarly(demoted)) {
            CodeProbes.recordHit("controller.unreachable_broker_demoted");
            LOG.warn(
                    "Broker {} is demoted for {}: {}",
                    broker.id(),
                    Impairment.UNREACHABLE_PEERS,
                    lostPeers.isEmpty()
                            ? "its large messages do not reach the active controller"
                            : "it cannot exchange messages with brokers " + lostPeers);
            getHistory(broker).recordDemotion();
            writer.writeImpairment(broker, Impairment.UNREACHABLE_PEERS);
        }
    }

    /** Returns whether one of the {@code demoted} brokers has reached its peers for long enough, and was restored. */
    private boolean restoreBrokerEarly(List<BrokerInfo> demoted) {
        for (BrokerInfo broker : demoted) {
            if (getHistory(broker).mayRecoverEarly()) {
                restoreBroker(broker);
                return true;
            }
        }
        return false;
    }

    private void restoreBroker(BrokerInfo broker) {
        getHistory(broker).recordRecovery();
        writeSlowCause(broker);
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

    private UnreachableHistory getHistory(BrokerInfo broker) {
        return getSession.apply(broker.id()).getUnreachableHistory();
    }
}
