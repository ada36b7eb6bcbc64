package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.log.MetadataLog.Position;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;

/** Controller 1 leads. The entries are 9 to 12, and 10 is the joint configuration. */
class ReplicationOrderTest {
    private static final long TERM = 2;
    private static final VoterConfiguration ADDITION = new VoterConfiguration(List.of(1, 2, 3, 4), List.of(1, 2, 3));
    private static final VoterConfiguration REMOVAL = new VoterConfiguration(List.of(1, 2, 3), List.of(1, 2, 3, 4));

    private final ReplicationOrder order = new ReplicationOrder(1, TERM);
    private int progressCount;

    ReplicationOrderTest() {
        List.of(2, 3, 4).forEach(peerId -> order.recordMatch(peerId, 8));
    }

    @Test
    void joiningVoterGetsTheJointEntryFirst() {
        assertThat(getLastAllowedIndex(2, ADDITION)).isEqualTo(9);

        order.recordMatch(4, 10);

        assertThat(progressCount).isEqualTo(1);
        assertThat(getLastAllowedIndex(2, ADDITION)).isEqualTo(12);
    }

    @Test
    void failedJoiningVoterDelaysNoEntry() {
        order.recordMatch(4, -1);

        assertThat(getLastAllowedIndex(2, ADDITION)).isEqualTo(12);
    }

    @Test
    void joiningVoterIsNotAheadUntilEveryVoterKnowsIt() {
        assertThat(getLastAllowedIndex(4, ADDITION)).isEqualTo(10);
        order.recordMatch(2, 11);
        assertThat(getLastAllowedIndex(4, ADDITION)).isEqualTo(11);
        order.recordMatch(3, 10);
        assertThat(getLastAllowedIndex(4, ADDITION)).isEqualTo(12);
    }

    @Test
    void leavingVoterGetsTheJointEntryOnlyIfTheCommitNeedsIt() {
        order.recordMatch(2, 11);
        assertThat(getLastAllowedIndex(4, REMOVAL)).isEqualTo(9);

        order.recordMatch(3, -1);

        assertThat(getLastAllowedIndex(4, REMOVAL)).isEqualTo(11);
        assertThat(getLastAllowedIndex(2, REMOVAL)).isEqualTo(12);
    }

    private long getLastAllowedIndex(int peerId, VoterConfiguration joint) {
        List<LogEntryProto> entries = IntStream.rangeClosed(9, 12)
                .mapToObj(index -> index == 10
                        ? joint.toEntry(new Position(TERM, index))
                        : LogEntryProto.newBuilder()
                                .setTerm(TERM)
                                .setIndex(index)
                                .build())
                .toList();
        return order.limitEntries(peerId, entries, () -> progressCount++)
                .getLast()
                .getIndex();
    }
}
