package io.runflat.groups;

import static io.runflat.groups.GroupCluster.INITIAL_DELAY_MS;
import static io.runflat.groups.TestMember.SESSION_TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.groups.model.GroupError;
import io.runflat.groups.model.GroupState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that retry promptly wait out the initial delay without a held request. */
class DeferredJoinTest {
    private final GroupCluster cluster = new GroupCluster(1);

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "instance")
    void membersThatArriveDuringTheDelayShareTheFirstGeneration(String instanceId) {
        TestMember first = startMember(instanceId);
        cluster.runForMs(INITIAL_DELAY_MS - 50);
        TestMember second = startMember(null);
        cluster.runForMs(INITIAL_DELAY_MS - 50);
        assertJoinIsDeferred(first);
        assertJoinIsDeferred(second);

        cluster.runForMs(110);
        var firstJoin = first.startJoin();
        cluster.runForMs(100);
        assertThat(firstJoin).isNotDone();
        long startMs = cluster.scheduler.getNowMs();
        assertThat(second.joinGroup().generation()).isEqualTo(1);
        assertThat(cluster.awaitResult(firstJoin).members()).hasSize(2);
        assertThat(cluster.scheduler.getNowMs() - startMs).isLessThan(20);
    }

    @Test
    void memberThatDoesNotReturnDelaysTheOthersByOneSecond() {
        TestMember first = startMember(null);
        startMember(null);
        cluster.runForMs(2 * INITIAL_DELAY_MS + 10);
        var join = first.startJoin();
        cluster.runForMs(1_000);
        assertThat(join).isDone();
        assertThat(first.lastJoin.members()).hasSize(1);
    }

    @Test
    void clientThatRetriesLateJoinsAtOnce() {
        TestMember member = startMember(null);
        cluster.runForMs(SESSION_TIMEOUT_MS - 100);
        assertThat(member.joinGroup().generation()).isEqualTo(1);
    }

    @Test
    void groupIsEmptyAgainIfNoMemberReturns() {
        startMember(null);
        cluster.runForMs(SESSION_TIMEOUT_MS + 100);
        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.EMPTY);
    }

    private TestMember startMember(String instanceId) {
        TestMember member = new TestMember(cluster, instanceId);
        member.memberIdRequired = true;
        member.retriesPromptly = true;
        if (instanceId == null) {
            assertThat(member.joinGroup().error()).isEqualTo(GroupError.MEMBER_ID_REQUIRED);
        }
        assertJoinIsDeferred(member);
        return member;
    }

    private static void assertJoinIsDeferred(TestMember member) {
        assertThat(member.joinGroup().error()).isEqualTo(GroupError.NOT_COORDINATOR);
    }
}
