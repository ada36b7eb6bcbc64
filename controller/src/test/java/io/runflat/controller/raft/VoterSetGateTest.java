package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataHistory;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.controller.raft.MemberStatus.StorageState;
import io.runflat.metadata.MetadataRecord.VoterSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The {@link StartupGate} of controller 1, whose settings name the voters 1 to 3. No broker reports. */
class VoterSetGateTest {
    private static final MemberStatus EMPTY =
            new MemberStatus(StorageState.UNINITIALIZED, 0, Position.NONE, Position.NONE);
    private static final MemberStatus BEFORE_ANY_CHANGE = createStatus(5, null);

    private StartupGate gate = new StartupGate(1, createVoters(1, 2, 3));
    private long nowMs;

    @Test
    void loggedSetReplacesTheConfiguredOne() {
        MemberStatus five = createStatus(20, new VoterSet(createVoters(1, 2, 3, 4, 5), null, List.of()));

        assertThat(opensWith(five, Map.of(2, five, 3, five))).isFalse();
        assertThat(opensWith(five, Map.of(2, five, 4, five, 5, five))).isTrue();
    }

    @Test
    void oldDiskTakesTheSetFromTheLongestLog() {
        MemberStatus five = createStatus(20, new VoterSet(createVoters(1, 2, 3, 4, 5), null, List.of()));

        assertThat(opensWith(BEFORE_ANY_CHANGE, Map.of(2, BEFORE_ANY_CHANGE, 3, five)))
                .isFalse();
        assertThat(gate.getVoterSet().current()).containsOnlyKeys(1, 2, 3, 4, 5);
    }

    @Test
    void intentRequiresTheTargetSet() {
        MemberStatus intent =
                createStatus(20, new VoterSet(createVoters(1, 2, 3), createVoters(1, 2, 3, 4), List.of()));

        assertThat(opensWith(EMPTY, Map.of(2, intent, 3, intent))).isFalse();
        assertThat(opensWith(EMPTY, Map.of(2, intent, 3, intent, 4, intent))).isTrue();
    }

    @Test
    void intentStillRequiresTheCurrentSet() {
        MemberStatus intent =
                createStatus(20, new VoterSet(createVoters(1, 2, 3, 4), createVoters(1, 2, 3), List.of()));

        assertThat(opensWith(EMPTY, Map.of(2, intent, 3, intent))).isFalse();
        assertThat(opensWith(EMPTY, Map.of(2, intent, 3, intent, 4, intent))).isTrue();
    }

    @Test
    void twoIntactPeersOfFourAreInsufficient() {
        MemberStatus four = createStatus(20, new VoterSet(createVoters(1, 2, 3, 4), null, List.of()));

        assertThat(opensWith(EMPTY, Map.of(2, four, 3, four))).isFalse();
    }

    @Test
    void responseOfRemovedControllerDoesNotCount() {
        MemberStatus three = createStatus(20, new VoterSet(createVoters(1, 4, 5), null, List.of(2, 3)));

        assertThat(opensWith(EMPTY, Map.of(2, three, 3, three, 4, three))).isFalse();
        assertThat(opensWith(EMPTY, Map.of(4, three, 5, three))).isTrue();
    }

    @Test
    void newControllerWaitsForItsIntent() {
        gate = new StartupGate(4, createVoters(1, 2, 3));
        MemberStatus intent =
                createStatus(20, new VoterSet(createVoters(1, 2, 3), createVoters(1, 2, 3, 4), List.of()));

        assertThat(opensWith(EMPTY, Map.of(1, EMPTY, 2, EMPTY, 3, EMPTY))).isFalse();
        assertThat(opensWith(EMPTY, Map.of(1, BEFORE_ANY_CHANGE, 2, BEFORE_ANY_CHANGE, 3, BEFORE_ANY_CHANGE)))
                .isFalse();
        assertThat(opensWith(EMPTY, Map.of(1, intent, 2, intent, 3, intent))).isTrue();
    }

    @Test
    void removalIsReportedOnceItIsApplied() {
        MemberStatus unapplied = createStatus(20, new VoterSet(createVoters(2, 3, 4), null, List.of(1)));
        MemberStatus applied = new MemberStatus(
                StorageState.INTACT, 2, unapplied.lastPosition(), unapplied.lastPosition(), unapplied.summary());

        assertThat(opensWith(BEFORE_ANY_CHANGE, Map.of(2, unapplied, 3, unapplied, 4, unapplied)))
                .isFalse();
        assertThat(gate.isRemoved()).isFalse();
        assertThat(opensWith(BEFORE_ANY_CHANGE, Map.of(2, applied))).isFalse();
        assertThat(gate.isRemoved()).isTrue();
    }

    /** Reports the statuses for long enough that earlier ones expire and the delay elapses. */
    private boolean opensWith(MemberStatus local, Map<Integer, MemberStatus> peers) {
        nowMs += StartupGate.STATUS_EXPIRY_MS;
        for (long endMs = nowMs + 2 * StartupGate.FALLBACK_DELAY_MS; nowMs < endMs; nowMs += 100) {
            peers.forEach((peerId, status) -> gate.addPeerStatus(peerId, status, nowMs));
            if (gate.computeBounds(local, nowMs) != null) {
                return true;
            }
        }
        return false;
    }

    private static Map<Integer, Endpoint> createVoters(Integer... nodeIds) {
        Map<Integer, Endpoint> voters = new TreeMap<>();
        Stream.of(nodeIds).forEach(id -> voters.put(id, new Endpoint("controller-" + id, 9093)));
        return voters;
    }

    private static MemberStatus createStatus(long lastIndex, VoterSet voterSet) {
        Position position = new Position(2, lastIndex);
        LogSummary summary = new LogSummary(
                7, position, lastIndex, MetadataHistory.EMPTY, lastIndex, 2, List.of(10), List.of(10), null, voterSet);
        return new MemberStatus(StorageState.INTACT, 2, position, Position.NONE, summary);
    }
}
