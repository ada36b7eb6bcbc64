package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys with different hash codes that share a slot in one of the codec's tables. */
class CollidingKeysTest {
    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TestClient client = broker.connectClient();

    /** The table has 2,001 slots at first, and 4,003 from its 1,000th element. */
    @ParameterizedTest
    @CsvSource({"4003, true", "7, false"})
    void rejectsNamesThatCollideOnlyAfterTheirTableHasGrown(int hashDistance, boolean isRejected) {
        var request = new DescribeProducersRequestData();
        request.topics().clear(10_000);
        for (int index = 0; index < 2_100; index++) {
            request.topics()
                    .add(new DescribeProducersRequestData.TopicRequest().setName(createName(index * hashDistance)));
        }

        assertThat(isRejected(request, 0)).isEqualTo(isRejected);
    }

    @ParameterizedTest
    @CsvSource({"2001, true", "3, false"})
    void addsTheCostsOfAllTablesOfARequest(int indexDistance, boolean isRejected) {
        var request = new CreateTopicsRequestData().setValidateOnly(true);
        for (int topicIndex = 0; topicIndex < 2; topicIndex++) {
            var topic = new CreateTopicsRequestData.CreatableTopic().setName("topic-" + topicIndex);
            topic.assignments().clear(10_000);
            for (int index = 0; index < 1_000; index++) {
                topic.assignments()
                        .add(new CreateTopicsRequestData.CreatableReplicaAssignment()
                                .setPartitionIndex(index * indexDistance));
            }
            request.topics().add(topic);
        }

        assertThat(isRejected(request, 7)).isEqualTo(isRejected);
    }

    @Test
    void acceptsManyTopicsWithNumberedNames() {
        assertThat(isRejected(createProduce(30_000, index -> "topic-" + index), 9))
                .isFalse();
    }

    /** Hashing these names by their content would take hours. */
    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void answersNamesThatWouldCollideInTheResponse() {
        int nameCount = 30_000;
        var request = new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(IntStream.range(0, nameCount)
                        .mapToObj(index -> new MetadataRequestData.MetadataRequestTopic()
                                .setName(createName(index * (2 * nameCount + 1))))
                        .toList());

        client.sendRequest(request, 4);

        assertThat(client.receiveFrame()).hasSizeGreaterThan(nameCount);
    }

    private static ProduceRequestData createProduce(int topicCount, IntFunction<String> createName) {
        var request = new ProduceRequestData().setAcks((short) 1);
        request.topicData().clear(2 * topicCount);
        for (int index = 0; index < topicCount; index++) {
            request.topicData().add(new ProduceRequestData.TopicProduceData().setName(createName.apply(index)));
        }
        return request;
    }

    /** Returns a string whose hash code is {@code hash}, which is not negative. */
    private static String createName(int hash) {
        StringBuilder name = new StringBuilder();
        for (int remainder = hash; name.length() < 7; remainder /= 31) {
            name.append((char) (remainder % 31));
        }
        return name.reverse().toString();
    }

    private boolean isRejected(ApiMessage request, int version) {
        client.sendRequest(request, version);
        boolean isRejected = client.isClosedWithin(1_000);
        broker.scheduler.runForMs(120_000); // An accepted request holds its heap until its timeout.
        return isRejected;
    }
}
