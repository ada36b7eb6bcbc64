package io.runflat.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.LeaderHint;
import io.runflat.kafka.protocol.TopicReference;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchResponseTest {
    private static final TopicReference TOPIC = new TopicReference("topic", Uuid.ZERO_UUID);

    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteBuf source = createSource();

    @ParameterizedTest
    @ValueSource(shorts = {4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18})
    void randomResponsesHaveTheBytesOfKafkasEncoder(short version) {
        for (int round = 0; round < 100; round++) {
            FetchResponseData expected = new FetchResponseData()
                    .setThrottleTimeMs(random.nextInt())
                    .setSessionId(version >= 7 ? random.nextInt() : 0);
            FetchResponse response = new FetchResponse(version, expected.sessionId());
            response.setThrottleTimeMs(expected.throttleTimeMs());
            Map<TopicReference, FetchableTopicResponse> topics = new HashMap<>();
            // The first round exceeds the limit of copied bytes, and needs counts of two bytes.
            for (int count = round == 0 ? 1_000 : random.nextInt(8); count > 0; count--) {
                TopicReference reference = drawTopic(version);
                FetchableTopicResponse topic = topics.computeIfAbsent(reference, _ -> {
                    expected.responses()
                            .add(new FetchableTopicResponse()
                                    .setTopic(reference.name())
                                    .setTopicId(reference.id()));
                    return expected.responses().getLast();
                });
                FetchResult result = createResult(version);
                response.addResult(reference, result);
                topic.partitions().add(convertResult(result, expected, version));
            }

            assertThat(encodeBody(response))
                    .as("round %d", round)
                    .isEqualTo(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
                            MessageUtil.toByteBufferAccessor(expected, version).buffer())));
            assertThat(source.refCnt()).isOne();
        }
    }

    @Test
    void aVersionWithoutARequiredFieldIsRejected() {
        FetchResult result = new FetchResult(0);
        result.divergingEpoch = 3;
        FetchResponse response = new FetchResponse((short) 11, 0);
        response.addResult(TOPIC, result);

        assertThatThrownBy(() -> encodeBody(response)).hasMessage("Fetch version 11 has no field DivergingEpoch");
    }

    private static byte[] encodeBody(FetchResponse response) {
        ByteBuf output = Unpooled.buffer(response.computeMaxBytes(), response.computeMaxBytes());
        response.writeBody(output);
        ByteBuf body = Unpooled.buffer();
        for (ByteBuf segment : response.listSegments(output)) {
            assertThat(segment.isReadable()).isTrue();
            body.writeBytes(segment);
            segment.release();
        }
        assertThat(output.refCnt()).isZero();
        return ByteBufUtil.getBytes(body);
    }

    private ByteBuf createSource() {
        byte[] bytes = new byte[64 * 1024];
        random.nextBytes(bytes);
        return Unpooled.wrappedBuffer(bytes);
    }

    private TopicReference drawTopic(short version) {
        int index = random.nextInt(1, 4);
        return version >= 13
                ? new TopicReference("", new Uuid(index, -index))
                : new TopicReference("€".repeat(20 * index), Uuid.ZERO_UUID);
    }

    private FetchResult createResult(short version) {
        FetchResult result = new FetchResult(random.nextInt());
        result.error = Errors.values()[random.nextInt(10)];
        result.highWatermark = random.nextLong();
        result.lastStableOffset = random.nextLong();
        result.logStartOffset = random.nextLong();
        result.preferredReplicaId = version >= 11 ? random.nextInt(-1, 3) : -1;
        if (version >= 12 && random.nextBoolean()) {
            result.divergingEpoch = random.nextInt(-1, 3);
            result.divergingEndOffset = random.nextLong(1L << 40);
        }
        if (random.nextInt(3) == 0) {
            String rack = random.nextBoolean() ? null : "é".repeat(random.nextInt(100));
            result.hint = new LeaderHint(
                    new BrokerAddress(random.nextInt(4), "h".repeat(random.nextInt(200)), random.nextInt(), rack),
                    random.nextInt(1_000));
        }
        int index = 0;
        for (int count = random.nextInt(4); count > 0; count--) {
            result.records = result.records == null ? new BufferedRecords() : result.records;
            int length = random.nextInt(1, 6_000);
            result.records.addRange(source, index, length);
            index += length + random.nextInt(2);
        }
        return result;
    }

    private static PartitionData convertResult(FetchResult result, FetchResponseData response, short version) {
        ByteBuffer records = ByteBuffer.allocate(result.records == null ? 0 : result.records.getSizeBytes());
        for (var range = result.records == null ? null : result.records.getFirstRange();
                range != null;
                range = range.next) {
            records.put(range.buffer.nioBuffer(range.index, range.length));
        }
        PartitionData data = new PartitionData()
                .setPartitionIndex(result.partitionIndex)
                .setErrorCode(result.error.code())
                .setHighWatermark(result.highWatermark)
                .setLastStableOffset(result.lastStableOffset)
                .setLogStartOffset(result.logStartOffset)
                .setPreferredReadReplica(result.preferredReplicaId)
                .setRecords(MemoryRecords.readableRecords(records.rewind()));
        data.divergingEpoch().setEpoch(result.divergingEpoch).setEndOffset(result.divergingEndOffset);
        if (result.hint != null && version >= 16) {
            BrokerAddress leader = result.hint.leader();
            data.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(result.hint.leaderEpoch());
            if (response.nodeEndpoints().find(leader.id()) == null) {
                response.nodeEndpoints()
                        .add(new NodeEndpoint()
                                .setNodeId(leader.id())
                                .setHost(leader.host())
                                .setPort(leader.port())
                                .setRack(leader.rack()));
            }
        }
        return data;
    }
}
