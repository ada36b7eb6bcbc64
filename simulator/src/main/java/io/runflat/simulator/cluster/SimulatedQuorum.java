package io.runflat.simulator.cluster;

import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.network.SimulatedNetwork;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The behavior that {@link MetadataLog} permits, without Raft: one global committed sequence, which each member learns
 * late. Commits and elections need a connected majority. A failover loses a suffix of the uncommitted entries, and the
 * deposed leader learns of it only when it reaches that point of the sequence.
 */
public final class SimulatedQuorum {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedQuorum.class);
    private static final long TICK_MS = 50;
    private static final double SNAPSHOT_PROBABILITY = 0.03;

    private sealed interface Event {}

    private record Commit(Position position, byte[] entry) implements Event {}

    private record Election(long term, Member leader) implements Event {}

    private record Snapshot(int eventCount, Position position, byte[] state) {}

    private final SimulationScheduler scheduler;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final int majoritySize;
    private final int redundantSize;
    private final SortedMap<Integer, Member> members = new TreeMap<>();
    private final List<Event> events = new ArrayList<>();
    private final Queue<byte[]> uncommittedEntries = new ArrayDeque<>();
    private final BiConsumer<Position, byte[]> commitListener;
    private @Nullable Member leader;
    private @Nullable Snapshot snapshot;
    private long currentTerm;
    private long electionTimeMs;
    private long commitStallEndMs;

    /** {@code commitListener} sees each entry when it commits, before any member does. */
    SimulatedQuorum(
            SimulationScheduler scheduler,
            SimulatedNetwork network,
            int memberCount,
            BiConsumer<Position, byte[]> commitListener) {
        this.commitListener = commitListener;
        this.scheduler = scheduler;
        this.network = network;
        this.random = scheduler.createRandom();
        this.majoritySize = memberCount / 2 + 1;
        this.redundantSize = Math.min(memberCount, majoritySize + 1);
        scheduler.scheduleMs(TICK_MS, this::runTick);
    }

    /** Elects a leader while the current one keeps its role, unaware, for {@code unawareMs}. */
    public void forceElection(long unawareMs) {
        if (leader != null) {
            leader.lagEndMs = scheduler.getNowMs() + unawareMs;
        }
        electLeader();
    }

    /** Commits nothing for {@code durationMs}, as when the controllers' disks stall. */
    public void stallCommits(long durationMs) {
        commitStallEndMs = scheduler.getNowMs() + durationMs;
    }

    /** Discards the events after a random one from {@code minIndex} on, and replays the others. No member may run. */
    void discardSuffix(long minIndex, BiConsumer<Position, byte[]> replayListener) {
        events.subList(random.nextInt((int) minIndex, events.size()) + 1, events.size())
                .clear();
        uncommittedEntries.clear();
        snapshot = null;
        leader = null;
        for (Event event : events) {
            switch (event) {
                case Election election -> currentTerm = election.term();
                case Commit commit -> replayListener.accept(commit.position(), commit.entry());
            }
        }
    }

    MetadataLog createMember(SimulatedMachine machine, EventLoop loop) {
        return new Member(machine.getNodeId(), machine.getEndpoint(), machine.getProcess(), loop);
    }

    private void runTick() {
        if (leader != null && hasMajority(leader)) {
            electionTimeMs = scheduler.getNowMs() + random.nextLong(100, 600);
            leader.recordQuorum();
            commitEntries(leader);
        } else if (scheduler.getNowMs() >= electionTimeMs) {
            electLeader();
        }
        scheduler.scheduleMs(TICK_MS, this::runTick);
    }

    private void electLeader() {
        List<Member> candidates = members.values().stream()
                .filter(member -> hasMajority(member) && !member.isLagging())
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        int survivorCount = random.nextInt(uncommittedEntries.size() + 1);
        for (int count = 0; count < survivorCount; count++) {
            commitNextEntry();
        }
        Member winner = Randomness.pickElement(random, candidates);
        leader = winner;
        currentTerm++;
        winner.recordQuorum();
        LOG.info(
                "Controller {} leads term {}; {} uncommitted entries are lost",
                winner.nodeId,
                currentTerm,
                uncommittedEntries.size());
        uncommittedEntries.clear();
        events.add(new Election(currentTerm, winner));
        commitEntries(winner);
    }

    private void commitEntries(Member source) {
        if (!source.equals(leader) || !hasMajority(source)) {
            return;
        }
        while (!uncommittedEntries.isEmpty() && scheduler.getNowMs() >= commitStallEndMs) {
            commitNextEntry();
        }
        int eventCount = events.size();
        for (Member member : members.values()) {
            if (member.deliveredCount < eventCount && !member.isLagging() && isConnected(source, member)) {
                member.loop.scheduleNanos(network.drawDelayNanos(), () -> member.deliverEvents(eventCount));
            }
        }
    }

    private void commitNextEntry() {
        Commit commit = new Commit(new Position(currentTerm, events.size()), uncommittedEntries.remove());
        events.add(commit);
        commitListener.accept(commit.position(), commit.entry());
    }

    private boolean hasMajority(Member candidate) {
        return members.values().stream()
                        .filter(member -> isConnected(candidate, member))
                        .count()
                >= majoritySize;
    }

    private boolean isConnected(Member first, Member second) {
        return first.isResponsive()
                && second.isResponsive()
                && network.isReachable(first.endpoint, second.endpoint)
                && network.isReachable(second.endpoint, first.endpoint);
    }

    private final class Member implements MetadataLog {
        private final int nodeId;
        private final Endpoint endpoint;
        private final SimulatedProcess process;
        private final EventLoop loop;
        private @Nullable Listener listener;
        private int deliveredCount;
        private long lagEndMs;
        private long confirmedTerm = -1;
        private long confirmedTimeMs;

        Member(int nodeId, Endpoint endpoint, SimulatedProcess process, EventLoop loop) {
            this.nodeId = nodeId;
            this.endpoint = endpoint;
            this.process = process;
            this.loop = loop;
        }

        @Override
        public void start(Listener newListener) {
            listener = newListener;
            members.put(nodeId, this);
        }

        @Override
        public void append(long term, byte[] entry) {
            if (equals(leader) && term == currentTerm) {
                uncommittedEntries.add(entry);
                long delayNanos = 2 * network.drawDelayNanos() + random.nextLong(3_000_000);
                scheduler.scheduleNanos(delayNanos, () -> commitEntries(this));
            }
        }

        /** The committed sequence is global here, so no member can start with an old copy of it. */
        @Override
        public void addBrokerReport(BrokerReport report) {}

        @Override
        public long getRedundantIndex(long term) {
            return members.values().stream()
                    .map(member -> member.deliveredCount - 1L)
                    .sorted(Comparator.reverseOrder())
                    .skip(redundantSize - 1L)
                    .findFirst()
                    .orElse(Position.NONE.index());
        }

        @Override
        public long getQuorumAgeNanos(long term) {
            return term == confirmedTerm
                    ? TimeUnit.MILLISECONDS.toNanos(scheduler.getNowMs() + 1 - confirmedTimeMs)
                    : Long.MAX_VALUE;
        }

        void recordQuorum() {
            confirmedTerm = currentTerm;
            confirmedTimeMs = scheduler.getNowMs();
        }

        @Override
        public void close() {
            listener = null;
        }

        boolean isResponsive() {
            return listener != null && process.isRunning() && !process.isPaused();
        }

        boolean isLagging() {
            return scheduler.getNowMs() < lagEndMs;
        }

        void deliverEvents(int eventCount) {
            Listener target = listener;
            if (target == null) {
                return;
            }
            if (snapshot != null && snapshot.eventCount() > deliveredCount && !equals(leader) && random.nextBoolean()) {
                installSnapshot(target, snapshot);
            }
            while (deliveredCount < eventCount) {
                switch (events.get(deliveredCount++)) {
                    case Election election -> announceLeader(target, election);
                    case Commit commit -> {
                        target.onCommit(commit.position(), commit.entry());
                        if (random.nextDouble() < SNAPSHOT_PROBABILITY) {
                            snapshot = new Snapshot(deliveredCount, commit.position(), target.createSnapshot());
                        }
                    }
                }
            }
            if (leader != null) {
                leader.loop.execute(leader::reportRedundancy);
            }
        }

        private void reportRedundancy() {
            if (listener != null) {
                listener.onRedundancyChange();
            }
        }

        private void installSnapshot(Listener target, Snapshot source) {
            events.subList(deliveredCount, source.eventCount()).reversed().stream()
                    .filter(Election.class::isInstance)
                    .findFirst()
                    .map(Election.class::cast)
                    .ifPresent(election -> target.onLeaderChange(
                            election.term(),
                            election.leader().nodeId == nodeId ? NO_LEADER : election.leader().nodeId));
            deliveredCount = source.eventCount();
            target.onSnapshot(source.position(), source.state());
        }

        /** A term that an earlier process of this node led is not this member's term. */
        private void announceLeader(Listener target, Election election) {
            boolean ledByPredecessor = election.leader().nodeId == nodeId && !equals(election.leader());
            target.onLeaderChange(election.term(), ledByPredecessor ? NO_LEADER : election.leader().nodeId);
        }
    }
}
