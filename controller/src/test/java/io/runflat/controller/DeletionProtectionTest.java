package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.TopicId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.partition.SubstituteConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeletionProtectionTest {
    @Test
    void deletesOnlyTheUnprotectedTopicsOfARequest() {
        TestCluster cluster = new TestCluster(3);
        TopicId protectedId = cluster.createPartition("protected", Map.of("deletion.protection.enable", "TRUE"), 1, 2)
                .topicId();
        TopicId otherId = cluster.createPartition("other", 1, 2).topicId();

        assertThat(cluster.send(new DeleteTopicsRequest(List.of(protectedId, otherId)))
                        .outcomes())
                .extracting(Outcome::error)
                .containsExactly(ControllerError.POLICY_VIOLATION, ControllerError.NONE);
        assertThat(cluster.getImage().topics()).containsOnlyKeys(protectedId);
    }

    @Test
    void deletesNoTopicIfDeletionIsDisabled() {
        TestCluster cluster = new TestCluster(
                3, new SubstituteConfig(false, 0, 0), _ -> null, starting -> starting.isTopicDeletionEnabled = false);
        TopicId topicId = cluster.createPartition("topic", 1, 2).topicId();

        assertThat(cluster.sendExpectingNoChange(new DeleteTopicsRequest(List.of(topicId)))
                        .outcomes())
                .extracting(Outcome::error)
                .containsExactly(ControllerError.TOPIC_DELETION_DISABLED);
    }
}
