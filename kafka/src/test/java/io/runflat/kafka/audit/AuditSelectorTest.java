package io.runflat.kafka.audit;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;

class AuditSelectorTest {
    private final AuditSelector selector = new AuditSelector();

    @Test
    void selectsEachResetUntilOneOfItsGroupHasSucceeded() {
        assertThat(isSelected(createCommit("Aa", 7))).isFalse();
        assertThat(isSelected(createCommit("Aa", -1))).isTrue();
        assertThat(isSelected(createCommit("Aa", -1))).isTrue();

        selector.recordSuccess(createCommit("Aa", -1));

        assertThat(isSelected(createCommit("Aa", -1))).isFalse();
        assertThat(isSelected(createCommit("BB", -1)))
                .as("an ID with the same hash code")
                .isTrue();
        assertThat(isSelected(createCommit("Aa", 7))).isFalse();
        assertThat(isSelected(createCommit("Aa", -1)))
                .as("after a member's commit")
                .isTrue();
    }

    @Test
    void selectsATransactionalCommitOnlyWithoutAMembership() {
        var commit = new TxnOffsetCommitRequestData().setGroupId("billing");

        assertThat(isSelected(commit.setGenerationIdOrMemberEpoch(3))).isFalse();
        assertThat(isSelected(commit.setGenerationIdOrMemberEpoch(-1))).isTrue();
    }

    @Test
    void selectsAnInitializationOnlyWithATransactionalId() {
        assertThat(isSelected(new InitProducerIdRequestData().setTransactionalId(null)))
                .isFalse();
        assertThat(isSelected(new InitProducerIdRequestData().setTransactionalId("payments")))
                .isTrue();
    }

    private boolean isSelected(ApiMessage request) {
        return selector.selectRequest(ApiKeys.forId(request.apiKey()), request, /* hasJoinedGroup= */ false);
    }

    private static OffsetCommitRequestData createCommit(String groupId, int generation) {
        return new OffsetCommitRequestData().setGroupId(groupId).setGenerationIdOrMemberEpoch(generation);
    }
}
