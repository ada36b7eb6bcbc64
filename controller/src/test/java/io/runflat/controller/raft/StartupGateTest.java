package io.runflat.controller.raft;

import static io.runflat.controller.raft.StartupGate.FALLBACK_DELAY_MS;
import static io.runflat.controller.raft.StartupGate.TERM_MARGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataHistory;
import io.runflat.control.log.MetadataLog.BrokerReport;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.control.log.VersionStamp;
import io.runflat.controller.raft.MemberStatus.StorageState;
import io.runflat.controller.raft.StartupGate.Bounds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StartupGateTest {
    private static final MemberStatus EMPTY =
            new MemberStatus(StorageState.UNINITIALIZED, 0, Position.NONE, Position.NONE);
    private static final MemberStatus DAMAGED = new MemberStatus(StorageState.DAMAGED, 0, Position.NONE, Position.NONE);
    private static final long FORMATION_ID = 7;
    private static final int BRANCH_ID = 22;
    private static final long LONG_WAIT_MS = 10 * FALLBACK_DELAY_MS;

    private StartupGate gate = createGate(3);
    private long nowMs;

    @Test
    void singleMemberNeedsNoConfirmation() {
        assertThat(createGate(1).computeBounds(EMPTY, 0)).isEqualTo(new Bounds(0, Position.NONE));
        assertThat(createGate(1).computeBounds(createStatus(4, 9), 0)).isEqualTo(createBounds(4, 4, 9));
    }

    @Test
    void formationNeedsAllMembers() {
        addBrokerPosition(Position.NONE);
        assertThat(pollFor(LONG_WAIT_MS, EMPTY, EMPTY)).isNull();
        assertThat(pollFor(0, EMPTY, EMPTY, EMPTY)).isEqualTo(new Bounds(0, Position.NONE));
    }

    @Test
    void formationResumesAfterOneMemberPassedGate() {
        MemberStatus candidate = new MemberStatus(StorageState.INTACT, 1, Position.NONE, Position.NONE);
        assertThat(pollFor(0, EMPTY, candidate, EMPTY)).isEqualTo(new Bounds(1, Position.NONE));
    }

    @Test
    void damagedMemberPreventsFormation() {
        addBrokerPosition(Position.NONE);
        MemberStatus intactButEmpty = new MemberStatus(StorageState.INTACT, 0, Position.NONE, Position.NONE);
        assertThat(pollFor(LONG_WAIT_MS, EMPTY, DAMAGED, EMPTY)).isNull();
        assertThat(pollFor(LONG_WAIT_MS, DAMAGED, DAMAGED, intactButEmpty)).isNull();
    }

    @Test
    void allStatusesGiveHighestTermAndPositionWithoutDelay() {
        MemberStatus candidate = new MemberStatus(StorageState.INTACT, 7, new Position(2, 50), Position.NONE);
        assertThat(pollFor(0, EMPTY, createStatus(3, 20), candidate)).isEqualTo(createBounds(7, 3, 20));
    }

    @Test
    void brokerPositionOfAnotherFormationDoesNotBlockCompleteQuorum() {
        addBrokerPosition(new Position(90, 900));
        assertThat(pollFor(0, createStatus(1, 5), createStatus(1, 5), createStatus(1, 4)))
                .isEqualTo(createBounds(1, 1, 5));
    }

    @Test
    void missingPeerRequiresBrokerPositionAndDelay() {
        MemberStatus local = createStatus(2, 10);
        MemberStatus peer = createStatus(2, 12);
        assertThat(pollFor(LONG_WAIT_MS, local, peer)).isNull();

        addBrokerPosition(Position.NONE);
        assertThat(pollFor(FALLBACK_DELAY_MS - 200, local, peer)).isNull();
        addBrokerPosition(new Position(3, 15));
        addBrokerPosition(new Position(2, 11));
        assertThat(pollFor(200, local, peer)).isEqualTo(createBounds(3 + TERM_MARGIN, 3, 15));
    }

    @Test
    void delayStartsWhenMajorityResponds() {
        addBrokerPosition(Position.NONE);
        assertThat(pollFor(LONG_WAIT_MS, createStatus(2, 10))).isNull();
        assertThat(pollFor(FALLBACK_DELAY_MS - 200, createStatus(2, 10), createStatus(2, 10)))
                .isNull();
    }

    @Test
    void knownLossAndMissingPeerAreNeverEnough() {
        addBrokerPosition(Position.NONE);
        assertThat(pollFor(LONG_WAIT_MS, EMPTY, createStatus(2, 10))).isNull();
        assertThat(pollFor(LONG_WAIT_MS, createStatus(2, 10), DAMAGED)).isNull();
    }

    @Test
    void singleSurvivorMustReachBrokerPosition() {
        assertThat(pollFor(LONG_WAIT_MS, EMPTY, EMPTY, createStatus(2, 10))).isNull();
        addBrokerPosition(new Position(2, 11));
        assertThat(pollFor(LONG_WAIT_MS, EMPTY, EMPTY, createStatus(2, 10)))
                .isEqualTo(createBounds(2 + TERM_MARGIN, 2, 11));
    }

    @Test
    void lostPeerLowersPositionOnlyToWhatItHadApplied() {
        MemberStatus local = createStatus(2, 10);
        MemberStatus leader = new MemberStatus(StorageState.INTACT, 2, new Position(2, 20), new Position(2, 15));
        addBrokerPosition(Position.NONE);
        assertThat(pollFor(0, local, local, leader)).isEqualTo(createBounds(2, 2, 20));
        assertThat(pollFor(LONG_WAIT_MS, local, local)).isEqualTo(createBounds(2, 2, 15));
    }

    @Test
    void boundsDoNotFollowAdvancingLeader() {
        assertThat(pollFor(0, EMPTY, createStatus(2, 20), createStatus(2, 20))).isEqualTo(createBounds(2, 2, 20));
        assertThat(pollFor(0, EMPTY, createStatus(3, 30), createStatus(3, 30))).isEqualTo(createBounds(2, 2, 20));
    }

    @Test
    void threeIntactPeersOfFiveNeedNoBrokerPosition() {
        gate = createGate(5);
        MemberStatus peer = createStatus(2, 10);
        assertThat(pollFor(LONG_WAIT_MS, EMPTY, peer, peer, EMPTY)).isNull();
        assertThat(pollFor(FALLBACK_DELAY_MS - 200, EMPTY, peer, peer, createStatus(2, 11)))
                .isNull();
        assertThat(pollFor(200, EMPTY, peer, peer, createStatus(2, 11))).isEqualTo(createBounds(2, 2, 11));
    }

    @Test
    void startingBrokersOpenTheGateWithOneOfThemMissing() {
        MemberStatus member = createStatusWithBrokers(17, List.of(1, 2, 3));
        addStartingBroker(1, 17);
        addStartingBroker(2, 16);

        assertThat(pollFor(LONG_WAIT_MS, member, member)).isEqualTo(createBounds(2 + TERM_MARGIN, 2, 17));
    }

    @Test
    void oneLaggingBrokerAndBrokersWithoutThisHistoryAreNotEnough() {
        MemberStatus member = createStatusWithBrokers(17, List.of(1, 2, 3));
        addStartingBroker(3, 15);
        addStartingBroker(4, 15);
        gate.addBrokerReport(new BrokerReport(1, 0, 0, Position.NONE, List.of()));
        gate.addBrokerReport(new BrokerReport(2, FORMATION_ID + 1, 15, Position.NONE, List.of()));

        assertThat(pollFor(LONG_WAIT_MS, member, member)).isNull();
        assertThat(gate.describeConfirmation()).contains("brokers [1, 2] have not reported");
    }

    /** Brokers 1 and 2 may have returned and witnessed later versions without broker 3. */
    @Test
    void allUnfencedBrokersAreNotEnough() {
        MemberStatus member = createStatusWithBrokers(17, List.of(3));
        addStartingBroker(3, 17);

        assertThat(pollFor(LONG_WAIT_MS, member, member)).isNull();
    }

    @Test
    void halfOfTheBrokersAreNotEnough() {
        MemberStatus member = createStatusWithBrokers(17, List.of(1, 2, 3, 4), List.of(1, 2, 3, 4));
        addStartingBroker(1, 17);
        addStartingBroker(2, 17);
        assertThat(pollFor(LONG_WAIT_MS, member, member)).isNull();

        addStartingBroker(3, 17);
        assertThat(pollFor(LONG_WAIT_MS, member, member)).isNotNull();
    }

    /** {@code WitnessTest} shows that version 20 takes effect only once two of the three brokers store it. */
    @ParameterizedTest
    @CsvSource({"1, 2", "1, 3", "2, 3"})
    void waitsForAWitnessedDecisionWhicheverBrokersReport(int firstId, int secondId) {
        MemberStatus restored = createStatusWithBrokers(17, List.of(1, 2, 3));
        List.of(firstId, secondId).forEach(brokerId -> addStartingBroker(brokerId, brokerId == 1 ? 17 : 20));

        assertThat(pollFor(LONG_WAIT_MS, restored, restored)).isNull();
    }

    @Test
    void startingBrokerThatIsAheadKeepsTheGateClosedUntilTheNewerLogResponds() {
        MemberStatus member = createStatusWithBrokers(17, List.of(1, 2, 3));
        addStartingBroker(1, 20);
        addStartingBroker(2, 17);
        addStartingBroker(3, 15);

        assertThat(pollFor(LONG_WAIT_MS, member, member)).isNull();
        assertThat(gate.describeConfirmation()).contains("metadata version 20, which broker 1 has applied");
        assertThat(pollFor(0, member, member, createStatusWithBrokers(20, List.of(1, 2))))
                .isEqualTo(createBounds(2, 2, 20));
    }

    @Test
    void runningPeerCountsEntriesThatItHasNotApplied() {
        MemberStatus local = createStatusWithBrokers(17, List.of(1, 2, 3));
        MemberStatus peer =
                new MemberStatus(StorageState.INTACT, 2, new Position(2, 18), new Position(2, 17), local.summary());
        addStartingBroker(1, 18);
        addStartingBroker(2, 18);

        assertThat(pollFor(LONG_WAIT_MS, local, peer)).isEqualTo(createBounds(2 + TERM_MARGIN, 2, 18));
    }

    @ParameterizedTest
    @CsvSource({"22, true", "33, false"})
    void brokersMustHaveTheUncommittedEntriesOfTheSameTerm(int brokerBranchId, boolean expectedOpen) {
        MemberStatus member = createStatusWithTail(List.of(1, 2, 3), List.of());
        addStartingBroker(1, new VersionStamp(15, BRANCH_ID));
        addStartingBroker(2, new VersionStamp(17, brokerBranchId));
        addStartingBroker(2, new VersionStamp(15, BRANCH_ID));

        assertThat(pollFor(LONG_WAIT_MS, member, member) != null).isEqualTo(expectedOpen);
    }

    /** Brokers 3 and 4 may have witnessed the versions of a term that discarded the removal. */
    @Test
    void uncommittedRemovalDoesNotLowerTheNumberOfReports() {
        assertGateWaitsForBroker3(createStatusWithTail(List.of(1, 2, 3), List.of(List.of(1, 2, 3, 4))), 1, 2);
    }

    /** Brokers 2 and 3 may have witnessed the versions of a term that discarded the registrations. */
    @Test
    void brokersOfUncommittedRegistrationsDoNotReplaceEarlierOnes() {
        assertGateWaitsForBroker3(createStatusWithTail(List.of(1, 2, 3, 4, 5), List.of(List.of(1, 2, 3))), 1, 4, 5);
    }

    /**
     * Brokers 1 and 2 stopped at version 17 and were unregistered. Both peers were then removed from the voters and
     * wiped, and the local member has an old disk. The current voters and brokers do not respond.
     */
    @Test
    @ExpectedToFail(value = "unregistered-brokers-confirm-an-old-log", withExceptions = AssertionError.class)
    void unregisteredBrokersDoNotConfirmAnOldLog() {
        addStartingBroker(1, 17);
        addStartingBroker(2, 17);

        assertThat(pollFor(LONG_WAIT_MS, createStatusWithBrokers(17, List.of(1, 2, 3)), EMPTY, EMPTY))
                .isNull();
    }

    @Test
    void uncommittedFirstRegistrationNeedsOnlyItsBroker() {
        assertGateWaitsForBroker3(createStatusWithTail(List.of(3), List.of(List.of())));
    }

    private void assertGateWaitsForBroker3(MemberStatus member, int... reportingIds) {
        for (int brokerId : reportingIds) {
            addStartingBroker(brokerId, new VersionStamp(15, BRANCH_ID));
        }
        assertThat(pollFor(LONG_WAIT_MS, member, member)).isNull();

        addStartingBroker(3, new VersionStamp(15, BRANCH_ID));
        assertThat(pollFor(LONG_WAIT_MS, member, member)).isNotNull();
    }

    /** Versions 16 and 17 are not known to be committed. */
    private static MemberStatus createStatusWithTail(List<Integer> brokerIds, List<List<Integer>> formerBrokerIds) {
        Position position = new Position(2, 17);
        MetadataHistory history = new MetadataHistory(List.of(new MetadataHistory.Branch(2, 1, BRANCH_ID)), 0);
        LogSummary summary =
                new LogSummary(FORMATION_ID, position, 17, history, 15, 2, brokerIds, brokerIds, formerBrokerIds, null);
        return new MemberStatus(StorageState.INTACT, 2, position, Position.NONE, summary);
    }

    private void addStartingBroker(int brokerId, VersionStamp stamp) {
        gate.addBrokerReport(new BrokerReport(brokerId, FORMATION_ID, stamp.version(), Position.NONE, List.of(stamp)));
    }

    private void addStartingBroker(int brokerId, long version) {
        addStartingBroker(brokerId, new VersionStamp(version, VersionStamp.NO_BRANCH_ID));
    }

    /** Brokers 1 to 3 are registered. */
    private static MemberStatus createStatusWithBrokers(long version, List<Integer> unfencedIds) {
        return createStatusWithBrokers(version, List.of(1, 2, 3), unfencedIds);
    }

    private static MemberStatus createStatusWithBrokers(
            long version, List<Integer> brokerIds, List<Integer> unfencedIds) {
        Position position = new Position(2, version);
        LogSummary summary = new LogSummary(
                FORMATION_ID,
                position,
                version,
                MetadataHistory.EMPTY,
                version - 1,
                2,
                brokerIds,
                unfencedIds,
                null,
                null);
        return new MemberStatus(StorageState.INTACT, 2, position, Position.NONE, summary);
    }

    private void addBrokerPosition(Position position) {
        gate.addBrokerReport(new BrokerReport(1, 0, 0, position, List.of()));
    }

    /**
     * Reports the statuses every 100 ms, from now until {@code durationMs} has elapsed, and returns the last result.
     */
    private Bounds pollFor(long durationMs, MemberStatus local, MemberStatus... peers) {
        Bounds bounds = null;
        for (long endMs = nowMs + durationMs; nowMs <= endMs; nowMs += 100) {
            for (int peerId = 0; peerId < peers.length; peerId++) {
                gate.addPeerStatus(peerId, peers[peerId], nowMs);
            }
            bounds = gate.computeBounds(local, nowMs);
        }
        return bounds;
    }

    private static MemberStatus createStatus(long term, long lastIndex) {
        return new MemberStatus(StorageState.INTACT, term, new Position(term, lastIndex), Position.NONE);
    }

    private static Bounds createBounds(long term, long positionTerm, long positionIndex) {
        return new Bounds(term, new Position(positionTerm, positionIndex));
    }

    /** The peers have the IDs from 0, and the local member has the highest. */
    private static StartupGate createGate(int memberCount) {
        Map<Integer, Endpoint> voters = new TreeMap<>();
        IntStream.range(0, memberCount).forEach(id -> voters.put(id, new Endpoint("controller-" + id, 9093)));
        return new StartupGate(memberCount - 1, voters);
    }
}
