package io.runflat.controller;

import io.runflat.common.EventLoop;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.MetadataRecord;
import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A consensus log whose leader and commits the test controls. */
final class TestLog {
    private static final long COMMIT_LATENCY_MS = 5;

    record Entry(long term, byte[] bytes) {}

    private final SimulationScheduler scheduler;
    private final Map<Integer, Member> members = new TreeMap<>();
    private final List<Entry> uncommitted = new ArrayList<>();
    final List<Entry> committed = new ArrayList<>();
    private long term;
    private int leaderId = MetadataLog.NO_LEADER;
    private boolean commitsStalled;
    private long redundantIndex = Long.MAX_VALUE;

    /** The followers that report no entry from the given index on. */
    final Map<Integer, Long> missingIndexesByFollower = new TreeMap<>();

    /** Null while a change is in progress. */
    Set<Integer> stableVoterIds = TestCluster.VOTERS.keySet();

    final Map<Integer, List<Integer>> configuredVoterIdsByNode = new TreeMap<>();
    final List<Set<Integer>> requestedVoterIds = new ArrayList<>();

    TestLog(SimulationScheduler scheduler) {
        this.scheduler = scheduler;
    }

    Member createMember(int nodeId, EventLoop loop) {
        Member member = new Member(loop);
        members.put(nodeId, member);
        return member;
    }

    Member getMember(int nodeId) {
        return members.get(nodeId);
    }

    /** Returns the uncommitted entries, which the election discards. */
    List<Entry> electLeader(int nodeId) {
        List<Entry> discarded = List.copyOf(uncommitted);
        uncommitted.clear();
        commitsStalled = false;
        term++;
        leaderId = nodeId;
        members.values().forEach(Member::scheduleDelivery);
        return discarded;
    }

    /** Counts the committed entries, except those that only store the cluster time. */
    int countDecisionEntries() {
        CommittedMetadata metadata = new CommittedMetadata();
        int entryCount = 0;
        for (Entry entry : committed) {
            List<MetadataRecord> before = metadata.getState().createRecords();
            metadata.applyEntry(new Position(entry.term(), 0), entry.bytes());
            List<MetadataRecord> after = metadata.getState().createRecords();
            if (before.equals(after) || !removeTime(before).equals(removeTime(after))) {
                entryCount++;
            }
        }
        return entryCount;
    }

    private static List<MetadataRecord> removeTime(List<MetadataRecord> records) {
        return records.stream()
                .filter(record -> !(record instanceof MetadataRecord.RunningTime))
                .toList();
    }

    void setCommitsStalled(boolean stalled) {
        commitsStalled = stalled;
        commitEntries();
    }

    /** While {@code isRedundant} is false, only a bare majority stores the new entries. */
    void setRedundant(boolean isRedundant) {
        redundantIndex = isRedundant ? Long.MAX_VALUE : committed.size() - 1;
        members.values().forEach(member -> member.loop.execute(member.listener::onRedundancyChange));
    }

    void appendInCurrentTerm(byte[] bytes) {
        uncommitted.add(new Entry(term, bytes));
        scheduler.scheduleMs(COMMIT_LATENCY_MS, this::commitEntries);
    }

    private void commitEntries() {
        if (!commitsStalled) {
            committed.addAll(uncommitted);
            uncommitted.clear();
            members.values().forEach(Member::scheduleDelivery);
        }
    }

    final class Member implements MetadataLog {
        final Map<Integer, Position> witnesses = new TreeMap<>();
        final Map<Integer, BrokerReport> reports = new TreeMap<>();
        private final EventLoop loop;
        private Listener listener;
        private int deliveredCount;
        private long deliveredTerm;
        private boolean isolated;
        private long isolationTimeNanos;

        Member(EventLoop loop) {
            this.loop = loop;
        }

        /** The member keeps its role but learns nothing more. */
        void isolate() {
            isolationTimeNanos = scheduler.getNowNanos();
            isolated = true;
        }

        void installSnapshotOf(Member source) {
            deliveredCount = source.deliveredCount;
            Position position = new Position(committed.get(deliveredCount - 1).term(), deliveredCount - 1);
            listener.onSnapshot(position, source.listener.createSnapshot());
            isolated = false;
        }

        private void scheduleDelivery() {
            loop.execute(() -> {
                if (listener == null || isolated) {
                    return;
                }
                for (; deliveredCount < committed.size(); deliveredCount++) {
                    Entry entry = committed.get(deliveredCount);
                    listener.onCommit(new Position(entry.term(), deliveredCount), entry.bytes());
                }
                if (deliveredTerm < term) {
                    deliveredTerm = term;
                    listener.onLeaderChange(term, leaderId);
                }
            });
        }

        @Override
        public void start(Listener newListener) {
            listener = newListener;
            scheduleDelivery();
        }

        @Override
        public void append(long entryTerm, byte[] entry) {
            if (entryTerm == term) {
                appendInCurrentTerm(entry);
            }
        }

        @Override
        public void addBrokerReport(BrokerReport report) {
            witnesses.put(report.brokerId(), report.position());
            reports.put(report.brokerId(), report);
        }

        @Override
        public long getRedundantIndex(long term) {
            return isolated ? Position.NONE.index() : redundantIndex;
        }

        @Override
        public long getQuorumAgeNanos(long leaderTerm) {
            return isolated ? scheduler.getNowNanos() - isolationTimeNanos : 0;
        }

        @Override
        public List<Integer> listFollowersAt(long leaderTerm, long index) {
            return Objects.requireNonNullElse(stableVoterIds, members.keySet()).stream()
                    .filter(id -> id != leaderId && index < missingIndexesByFollower.getOrDefault(id, Long.MAX_VALUE))
                    .toList();
        }

        @Override
        public List<Integer> getConfiguredVoterIds(int nodeId) {
            return configuredVoterIdsByNode.getOrDefault(nodeId, List.copyOf(TestCluster.VOTERS.keySet()));
        }

        @Override
        public Set<Integer> findStableVoterIds() {
            return stableVoterIds;
        }

        @Override
        public void changeVoters(long leaderTerm, Set<Integer> currentIds, Set<Integer> targetIds) {
            requestedVoterIds.add(Set.copyOf(targetIds));
            stableVoterIds = null;
        }

        @Override
        public void close() {
            isolated = true;
        }
    }
}
