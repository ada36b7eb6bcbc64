package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataHistory;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.controller.raft.MemberStatus.StorageState;
import io.runflat.metadata.MetadataRecord.VoterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One seeded run of {@code spec/voters.pml} with the production {@link StartupGate} and {@link RedundantIndex}. Unlike
 * that model, it has the completion record, and a new leader replaces a joint configuration with the final one, as
 * Ratis does. The faults are one old disk or two wiped ones, restarts, and the wiping of removed controllers.
 */
final class QuorumSimulation {
    private static final int STEP_COUNT = 400;
    private static final int NODE_COUNT = 6;
    private static final int BROKER_ID = 100;
    private static final long FORMATION_ID = 7;

    /** An entry together with the log before it. Each is one metadata version. */
    private static final class Entry {
        final Entry previous;
        final Position position;
        final MetadataHistory history;
        final VoterSet voterSet;
        final VoterConfiguration configuration;

        Entry(Entry previous, long term, VoterSet voterSet, VoterConfiguration configuration) {
            this.previous = previous;
            this.position = new Position(term, getPosition(previous).index() + 1);
            List<MetadataHistory.Branch> branches =
                    new ArrayList<>(previous == null ? List.of() : previous.history.branches());
            if (getPosition(previous).term() != term) {
                branches.add(new MetadataHistory.Branch(term, getVersion(), (int) term));
            }
            this.history = new MetadataHistory(branches, 0);
            this.voterSet = voterSet;
            this.configuration = configuration;
        }

        long getVersion() {
            return position.index() + 1;
        }

        /** Returns the entry from which the voter set and the configuration are those of this one. */
        Entry findPhaseStart() {
            return previous != null
                            && Objects.equals(previous.voterSet, voterSet)
                            && previous.configuration.equals(configuration)
                    ? previous.findPhaseStart()
                    : this;
        }
    }

    private static final class Node {
        final int id;
        final List<Entry> earlierLogs = new ArrayList<>();
        Entry log;
        long term;
        Position bound = Position.NONE;
        boolean isRunning;
        boolean isIntact;
        boolean isLeader;
        boolean isLagging;
        Entry committed;

        Node(int id) {
            this.id = id;
        }
    }

    private final SplittableRandom random;
    private final List<Node> nodes =
            new ArrayList<>(IntStream.range(0, NODE_COUNT).mapToObj(Node::new).toList());
    private final Map<Integer, Endpoint> configuredVoters = new TreeMap<>();
    private final int firstFaultStep;
    private Entry storedByBrokers;
    private Entry effective;
    private long lastTerm = 1;
    private int remainingWipeCount = 2;
    private int completedChangeCount;
    private int openedGateCount;

    QuorumSimulation(long seed) {
        random = new SplittableRandom(seed);
        firstFaultStep = random.nextInt(STEP_COUNT);
        IntStream.range(0, random.nextInt(3, 5)).forEach(id -> configuredVoters.put(id, createEndpoint(id)));
        effective = new Entry(
                null, lastTerm, null, new VoterConfiguration(List.copyOf(configuredVoters.keySet()), List.of()));
        storedByBrokers = effective;
        for (Node node : nodes.subList(0, configuredVoters.size())) {
            replaceLog(node, effective);
            node.term = lastTerm;
            node.isRunning = true;
            node.isIntact = true;
        }
        nodes.getFirst().isLeader = true;
    }

    int getCompletedChangeCount() {
        return completedChangeCount;
    }

    int getOpenedGateCount() {
        return openedGateCount;
    }

    void runSteps() {
        for (int step = 0; step < STEP_COUNT; step++) {
            Node node = nodes.get(random.nextInt(NODE_COUNT));
            int choice = random.nextInt(100);
            if (choice < 70) {
                for (Node leader : nodes) {
                    if (leader.isLeader) {
                        runLeaderStep(leader, node);
                    }
                }
            } else if (choice < 73) {
                node.isLagging = !node.isLagging && random.nextBoolean();
            } else if (choice < 76) {
                electLeader(node);
            } else if (choice < 84 && step >= firstFaultStep) {
                injectFault(node);
            }
            nodes.stream().filter(stopped -> !stopped.isRunning).toList().forEach(this::evaluateGate);
            checkElectableLogs();
            if (remainingWipeCount == 2 && node.isRunning && containsEntry(node.log, effective)) {
                checkOldDisk(node);
            }
        }
    }

    private void runLeaderStep(Node leader, Node follower) {
        switch (random.nextInt(6)) {
            case 0 -> advanceChange(leader);
            case 1 -> {
                if (leader.committed != null
                        && isQuorum(findHolders(leader, leader.committed), leader.log.configuration)) {
                    storedByBrokers = leader.committed;
                    raiseEffective(storedByBrokers);
                }
            }
            default -> replicateLog(leader, follower);
        }
    }

    /** The steps of {@code VoterControl} and of Ratis. */
    private void advanceChange(Node leader) {
        Entry last = leader.log;
        VoterSet voters = Objects.requireNonNullElse(last.voterSet, new VoterSet(configuredVoters, null, List.of()));
        Entry phaseStart = last.findPhaseStart();
        List<Integer> currentIds = List.copyOf(voters.current().keySet());
        if (!containsEntry(leader.committed, phaseStart)) {
            return;
        }
        if (random.nextInt(4) == 0) {
            appendEntry(leader, last.voterSet, last.configuration);
        } else if (voters.target() == null) {
            appendIntent(leader, voters);
        } else if (last.configuration.isJoint()) {
            appendEntry(leader, voters, new VoterConfiguration(last.configuration.newIds(), List.of()));
        } else if (!last.configuration.newIds().equals(currentIds)) {
            List<Integer> removedIds = new ArrayList<>(voters.removedIds());
            currentIds.stream().filter(id -> !voters.target().containsKey(id)).forEach(removedIds::add);
            appendEntry(leader, new VoterSet(voters.target(), null, removedIds), last.configuration);
            completedChangeCount++;
        } else if (random.nextInt(10) == 0) {
            appendEntry(leader, new VoterSet(voters.current(), null, voters.removedIds()), last.configuration);
        } else if (voters.target().containsKey(leader.id)
                && containsEntry(storedByBrokers, phaseStart)
                && findHolders(leader, phaseStart)
                        .containsAll(currentIds.stream()
                                .filter(voters.target()::containsKey)
                                .toList())) {
            appendEntry(
                    leader,
                    voters,
                    new VoterConfiguration(List.copyOf(voters.target().keySet()), currentIds));
        }
    }

    private void appendIntent(Node leader, VoterSet voters) {
        int id = random.nextInt(NODE_COUNT);
        Map<Integer, Endpoint> target = new TreeMap<>(voters.current());
        if (target.remove(id) == null) {
            target.put(id, createEndpoint(id));
        }
        if (target.size() >= 3 && id != leader.id && !voters.removedIds().contains(id)) {
            appendEntry(leader, new VoterSet(voters.current(), target, voters.removedIds()), leader.log.configuration);
        }
    }

    private void appendEntry(Node leader, VoterSet voterSet, VoterConfiguration configuration) {
        replaceLog(leader, new Entry(leader.log, leader.term, voterSet, configuration));
    }

    private void replicateLog(Node leader, Node follower) {
        Entry last = leader.log;
        boolean isMember = last.configuration.newIds().contains(follower.id)
                || (last.voterSet != null
                        && last.voterSet.listIdSets().stream().anyMatch(ids -> ids.contains(follower.id)));
        if (!isMember
                || follower == leader
                || !follower.isRunning
                || follower.isLagging
                || follower.term > leader.term) {
            return;
        }
        follower.term = leader.term;
        follower.isLeader = false;
        replaceLog(follower, last);
        if (Positions.isAtLeast(last.position, follower.bound)) {
            follower.bound = Position.NONE;
            follower.isIntact = true;
        }
        RedundantIndex redundantIndex = new RedundantIndex(leader.id, () -> last.configuration, () -> {});
        nodes.stream()
                .filter(node -> node != leader && node.isRunning && node.term == leader.term)
                .forEach(node -> redundantIndex.recordMatch(node.id, leader.term, getPosition(node.log)));
        for (Entry entry = last; entry != null && entry.position.term() == leader.term; entry = entry.previous) {
            if (isQuorum(findHolders(leader, entry), last.configuration)) {
                leader.committed = containsEntry(leader.committed, entry) ? leader.committed : entry;
                if (entry.position.index() <= redundantIndex.getIndex(leader.term)) {
                    raiseEffective(entry);
                    return;
                }
            }
        }
    }

    private List<Integer> findHolders(Node leader, Entry entry) {
        return nodes.stream()
                .filter(node -> node.isRunning
                        && node.term == leader.term
                        && getPosition(node.log).term() == leader.term
                        && containsEntry(node.log, entry))
                .map(node -> node.id)
                .toList();
    }

    private void raiseEffective(Entry entry) {
        if (!containsEntry(effective, entry)) {
            assertThat(containsEntry(entry, effective))
                    .as("%s continues the effective entry %s", entry.position, effective.position)
                    .isTrue();
            effective = entry;
        }
    }

    private void electLeader(Node candidate) {
        List<Integer> electorIds = findElectors(candidate).stream()
                .filter(id -> id == candidate.id || random.nextInt(4) > 0)
                .toList();
        if (!electorIds.isEmpty() && isQuorum(electorIds, candidate.log.configuration)) {
            lastTerm = 1
                    + Math.max(
                            lastTerm,
                            nodes.stream().mapToLong(node -> node.term).max().orElseThrow());
            for (int id : electorIds) {
                nodes.get(id).term = lastTerm;
                nodes.get(id).isLeader = id == candidate.id;
            }
            candidate.committed = null;
            appendEntry(
                    candidate,
                    candidate.log.voterSet,
                    new VoterConfiguration(candidate.log.configuration.newIds(), List.of()));
        }
    }

    /** Returns an empty list if {@code candidate} cannot be one. */
    private List<Integer> findElectors(Node candidate) {
        if (candidate.log == null || !candidate.log.configuration.newIds().contains(candidate.id)) {
            return List.of();
        }
        List<Integer> electorIds = nodes.stream()
                .filter(node -> node.isRunning
                        && Positions.isAtLeast(
                                candidate.log.position, Positions.getHigher(getPosition(node.log), node.bound)))
                .map(node -> node.id)
                .toList();
        return electorIds.contains(candidate.id) ? electorIds : List.of();
    }

    private void checkElectableLogs() {
        for (Node node : nodes) {
            if (node.log != null && !containsEntry(node.log, effective)) {
                assertThat(isQuorum(findElectors(node), node.log.configuration))
                        .as(
                                "controller %d at %s is electable without the effective entry %s",
                                node.id, node.log.position, effective.position)
                        .isFalse();
            }
        }
    }

    /** Starts {@code node} on an old disk and reverts that, so that one run tries this fault in many states. */
    private void checkOldDisk(Node node) {
        Node copy = new Node(node.id);
        copy.log = node.earlierLogs.get(random.nextInt(node.earlierLogs.size()));
        copy.term = copy.log.position.term();
        copy.isIntact = true;
        nodes.set(node.id, copy);
        evaluateGate(
                copy,
                nodes.stream()
                        .filter(peer -> peer != copy && (!containsEntry(peer.log, effective) || random.nextInt(5) == 0))
                        .toList());
        checkElectableLogs();
        nodes.set(node.id, node);
    }

    private void injectFault(Node node) {
        boolean isRemoved =
                effective.voterSet != null && effective.voterSet.removedIds().contains(node.id);
        int choice = random.nextInt(4);
        if (node.log == null) {
            return;
        } else if (choice < 2 && remainingWipeCount == 2) {
            remainingWipeCount = 0;
            node.log = node.earlierLogs.get(random.nextInt(node.earlierLogs.size()));
            node.term = node.log.position.term();
            node.isIntact = true;
        } else if (isRemoved || (choice == 2 && remainingWipeCount > 0)) {
            remainingWipeCount -= isRemoved ? 0 : 1;
            node.log = null;
            node.term = 0;
            node.isIntact = false;
        }
        node.isRunning = false;
        node.isLeader = false;
    }

    private void evaluateGate(Node node) {
        evaluateGate(
                node,
                nodes.stream()
                        .filter(peer -> peer != node && random.nextInt(3) > 0)
                        .toList());
    }

    private void evaluateGate(Node node, List<Node> peers) {
        if (node.log == null && peers.stream().allMatch(peer -> peer.log == null)) {
            return; // A second formation is a documented limit.
        }
        StartupGate gate = new StartupGate(node.id, configuredVoters);
        gate.addBrokerReport(new MetadataLog.BrokerReport(
                BROKER_ID,
                FORMATION_ID,
                storedByBrokers.getVersion(),
                Position.NONE,
                List.of(storedByBrokers.history.getStamp(storedByBrokers.getVersion()))));
        StartupGate.Bounds bounds = null;
        for (long nowMs : List.of(0L, StartupGate.FALLBACK_DELAY_MS)) {
            peers.forEach(peer -> gate.addPeerStatus(peer.id, createStatus(peer), nowMs));
            bounds = gate.computeBounds(createStatus(node), nowMs);
        }
        if (bounds != null) {
            openedGateCount++;
            node.isRunning = true;
            node.term = bounds.term();
            boolean isCaughtUp = Positions.isAtLeast(getPosition(node.log), bounds.position());
            node.bound = isCaughtUp ? Position.NONE : bounds.position();
            node.isIntact |= isCaughtUp;
        }
    }

    private static MemberStatus createStatus(Node node) {
        Entry log = node.log;
        LogSummary summary = log == null
                ? null
                : new LogSummary(
                        FORMATION_ID,
                        log.position,
                        log.getVersion(),
                        log.history,
                        1,
                        1,
                        List.of(BROKER_ID),
                        List.of(),
                        null,
                        log.voterSet);
        return new MemberStatus(
                node.isIntact ? StorageState.INTACT : StorageState.UNINITIALIZED,
                node.term,
                getPosition(log),
                Position.NONE,
                summary);
    }

    private static void replaceLog(Node node, Entry log) {
        if (node.log != log) {
            node.earlierLogs.add(log);
            node.log = log;
        }
    }

    private static boolean isQuorum(List<Integer> nodeIds, VoterConfiguration configuration) {
        return configuration.listIdSets().stream()
                .allMatch(voterIds ->
                        2 * voterIds.stream().filter(nodeIds::contains).count() > voterIds.size());
    }

    private static boolean containsEntry(Entry log, Entry entry) {
        Entry ancestor = log;
        while (ancestor != null && ancestor.position.index() > entry.position.index()) {
            ancestor = ancestor.previous;
        }
        return ancestor == entry;
    }

    private static Position getPosition(Entry log) {
        return log == null ? Position.NONE : log.position;
    }

    private static Endpoint createEndpoint(int nodeId) {
        return new Endpoint("controller-" + nodeId, 9093);
    }
}
