package io.runflat.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.TopicId;
import io.runflat.storage.StorageConfig;
import org.junit.jupiter.api.Test;

final class ProducerQuotaTest {
    private static final long MAX_COUNT = 100_000;
    private static final TopicId OTHER_TOPIC = new TopicId(1, 0);

    private final ProducerQuota quota = new ProducerQuota(
            StorageConfig.createTiny().withMaxProducerCount(MAX_COUNT).memory());

    @Test
    void fullTopicNeitherRejectsNorExpiresTheProducersOfAnother() {
        TopicId fullTopic = new TopicId(2, 0);
        assertThat(fillTopic(fullTopic)).isEqualTo(MAX_COUNT);
        // Rows from replication pass no check.
        quota.addRows(fullTopic, 10 * MAX_COUNT);
        quota.addRows(OTHER_TOPIC, MAX_COUNT / 4);

        assertThat(quota.isNearLimit(fullTopic)).isTrue();
        assertThat(quota.isNearLimit(OTHER_TOPIC)).isFalse();
        assertThat(quota.hasCapacity(OTHER_TOPIC)).isTrue();
    }

    @Test
    void manyFullTopicsLeaveRoomAndStayWithinTheBound() {
        long rowCount = 0;
        for (int index = 0; index < 1_000; index++) {
            rowCount += fillTopic(new TopicId(2, index));
            assertThat(index > 200 || quota.hasCapacity(OTHER_TOPIC)).isTrue();
        }
        assertThat(rowCount).isEqualTo(MAX_COUNT * 9 / 4);
    }

    private long fillTopic(TopicId topicId) {
        long rowCount = 0;
        for (; quota.hasCapacity(topicId); rowCount++) {
            quota.addRows(topicId, 1);
        }
        return rowCount;
    }
}
