package io.runflat.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.LeaderHint;
import io.runflat.kafka.protocol.TopicReference;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceResponseTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(shorts = {3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
    void randomResponsesHaveTheBytesOfKafkasEncoder(short version) {
        for (int round = 0; round < 300; round++) {
            ProduceResponse response = new ProduceResponse(version, 0, 0);
            ProduceResponseData expected = new ProduceResponseData().setThrottleTimeMs(random.nextInt());
            response.setThrottleTimeMs(expected.throttleTimeMs());
            for (int count = random.nextInt(3); count > 0; count--) {
                addTopic(response, expected, version);
            }
            ByteBuf output = Unpooled.buffer(response.computeMaxBytes(), response.computeMaxBytes());
            response.writeBody(output);

            assertThat(ByteBufUtil.getBytes(output))
                    .as("round %d", round)
                    .isEqualTo(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
                            MessageUtil.toByteBufferAccessor(expected, version).buffer())));
        }
    }

    private void addTopic(ProduceResponse response, ProduceResponseData expected, short version) {
        TopicReference reference = version == 13
                ? new TopicReference("", new Uuid(random.nextLong(), random.nextLong()))
                : new TopicReference(createText(), Uuid.ZERO_UUID);
        TopicProduceResponse topic =
                new TopicProduceResponse().setName(reference.name()).setTopicId(reference.id());
        expected.responses().add(topic);
        int partitionCount = drawCount();
        response.addTopic(reference, partitionCount);
        for (int index = 0; index < partitionCount; index++) {
            PartitionResult result = createResult();
            response.addResult(result);
            PartitionProduceResponse partition = new PartitionProduceResponse()
                    .setIndex(result.partitionIndex)
                    .setErrorCode(result.errorCode)
                    .setBaseOffset(result.baseOffset)
                    .setLogAppendTimeMs(result.logAppendTimeMs)
                    .setLogStartOffset(result.logStartOffset)
                    .setRecordErrors(result.recordErrors)
                    .setErrorMessage(result.errorMessage);
            topic.partitionResponses().add(partition);
            if (result.hint != null && version >= 10) {
                BrokerAddress leader = result.hint.leader();
                partition.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(result.hint.leaderEpoch());
                if (expected.nodeEndpoints().find(leader.id()) == null) {
                    expected.nodeEndpoints()
                            .add(new NodeEndpoint()
                                    .setNodeId(leader.id())
                                    .setHost(leader.host())
                                    .setPort(leader.port())
                                    .setRack(leader.rack()));
                }
            }
        }
    }

    private PartitionResult createResult() {
        PartitionResult result = new PartitionResult(random.nextInt());
        result.errorCode = (short) random.nextInt();
        result.baseOffset = random.nextLong();
        result.logAppendTimeMs = random.nextLong();
        result.logStartOffset = random.nextLong();
        result.errorMessage = createNullableText();
        result.recordErrors = random.nextInt(4) > 0
                ? List.of()
                : IntStream.range(0, drawCount())
                        .mapToObj(_ -> new BatchIndexAndErrorMessage()
                                .setBatchIndex(random.nextInt())
                                .setBatchIndexErrorMessage(createNullableText()))
                        .toList();
        if (random.nextInt(4) == 0) {
            result.hint = new LeaderHint(
                    new BrokerAddress(random.nextInt(4), createText(), random.nextInt(), createNullableText()),
                    random.nextInt(1_000));
        }
        return result;
    }

    /** Sometimes needs a varint of two bytes. */
    private int drawCount() {
        return random.nextInt(40) == 0 ? random.nextInt(125, 130) : random.nextInt(4);
    }

    private String createNullableText() {
        return random.nextBoolean() ? null : createText();
    }

    /** Characters take one to four bytes, and the length one to three. */
    private String createText() {
        return List.of("a", "é", "€", "😀")
                .get(random.nextInt(4))
                .repeat(random.nextInt(500) == 0 ? 8_000 : drawCount());
    }
}
