package io.runflat.integration;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Small frames that declare, or expand to, much more than a broker's heap. Each map is keyed by a description. */
final class HostileRequests {
    static final String TOPIC = "events";

    private static final int MAX_ARRAY_LENGTH = 65_536;
    private static final int WIDE_PARTITION_COUNT = 60_000;
    private static final int BOMB_MIB = 200;
    private static final byte[] MAX_VARINT = {-1, -1, -1, -1, 7};

    private HostileRequests() {}

    static Map<String, byte[]> createMalformedFrames() {
        Map<String, byte[]> frames = new LinkedHashMap<>();
        frames.put("negative frame size", new byte[] {-1, -1, -1, -1});
        frames.put("frame of 2 GiB", new byte[] {127, -1, -1, -1});
        frames.put("empty frame", new byte[4]);
        frames.put("array count", encodeFrame(ApiKeys.METADATA, 1, Unpooled.copyInt(Integer.MAX_VALUE)));
        frames.put("compact array count", encodeFrame(ApiKeys.METADATA, 12, Unpooled.copiedBuffer(MAX_VARINT)));
        frames.put("string length", encodeFrame(ApiKeys.API_VERSIONS, 3, Unpooled.copiedBuffer(MAX_VARINT)));
        frames.put("tagged field count", encodeFrame(ApiKeys.LIST_GROUPS, 3, Unpooled.copiedBuffer(MAX_VARINT)));
        frames.put(
                "tagged field size",
                encodeFrame(ApiKeys.LIST_GROUPS, 3, Unpooled.copiedBuffer(new byte[] {1, 9}, MAX_VARINT)));
        ByteBuf assignment =
                Unpooled.buffer().writeZero(8).writeInt(1).writeShort(0).writeInt(Integer.MAX_VALUE);
        frames.put("bytes length", encodeFrame(ApiKeys.SYNC_GROUP, 0, assignment));
        return frames;
    }

    /** Produce requests of version 7 whose batches have correct checksums. */
    static Map<String, byte[]> createCompressionBombs() throws IOException {
        Map<String, byte[]> frames = new LinkedHashMap<>();
        for (CompressionType codec :
                List.of(CompressionType.GZIP, CompressionType.SNAPPY, CompressionType.LZ4, CompressionType.ZSTD)) {
            frames.put(codec.name, encodeProduce(codec, compressHugeRecord(codec)));
        }
        frames.put("raw Snappy block of 2 GiB", encodeProduce(CompressionType.SNAPPY, ByteBuffer.wrap(MAX_VARINT)));
        frames.put(
                "raw Snappy block of 62 MiB",
                encodeProduce(CompressionType.SNAPPY, ByteBuffer.wrap(new byte[] {-128, -128, -128, 31, 0, 0})));
        return frames;
    }

    /** Well-formed requests with the longest arrays that the broker decodes. */
    static Map<String, byte[]> createAmplifyingRequests() {
        List<String> names = IntStream.range(0, MAX_ARRAY_LENGTH - 1)
                .mapToObj(index -> "n" + index)
                .toList();
        Map<String, byte[]> frames = new LinkedHashMap<>();
        var topic = new MetadataRequestData.MetadataRequestTopic().setName(TOPIC);
        frames.put("one topic, repeated", encodeRequest(new MetadataRequestData().setTopics(repeatElement(topic)), 9));
        frames.put("topic settings, repeated", encodeDescribeConfigs(ConfigResource.Type.TOPIC, TOPIC));
        frames.put("broker settings, repeated", encodeDescribeConfigs(ConfigResource.Type.BROKER, "1"));
        frames.put("coordinators", encodeRequest(new FindCoordinatorRequestData().setCoordinatorKeys(names), 4));
        frames.put("groups", encodeRequest(new DescribeGroupsRequestData().setGroups(names), 5));
        frames.put("partition count", encodeCreateTopics(List.of("huge"), Integer.MAX_VALUE));
        frames.put("validation of topics", encodeCreateTopics(names, 1));
        for (int topicCount : List.of(1, 4)) {
            frames.put("Produce to missing partitions of " + topicCount + " topics", encodeWideProduce(topicCount));
            frames.put("Fetch from missing partitions of " + topicCount + " topics", encodeWideFetch(topicCount));
        }
        ProduceRequestData longNames = new ProduceRequestData().setAcks((short) 1);
        for (String name : names.subList(0, 1_800)) {
            longNames.topicData().add(new ProduceRequestData.TopicProduceData().setName(name + "x".repeat(32_000)));
        }
        frames.put("Produce with long topic names", encodeRequest(longNames, 7));
        return frames;
    }

    /** With one topic, its estimated heap is just below the limit for one request. */
    static byte[] encodeWideProduce(int topicCount) {
        var partitions = IntStream.range(0, WIDE_PARTITION_COUNT)
                .mapToObj(index -> new ProduceRequestData.PartitionProduceData().setIndex(index))
                .toList();
        ProduceRequestData request = new ProduceRequestData().setAcks((short) 1);
        for (int index = 0; index < topicCount; index++) {
            request.topicData()
                    .add(new ProduceRequestData.TopicProduceData()
                            .setName("n" + index)
                            .setPartitionData(partitions));
        }
        return encodeRequest(request, 7);
    }

    private static byte[] encodeWideFetch(int topicCount) {
        var partitions = IntStream.range(0, WIDE_PARTITION_COUNT)
                .mapToObj(index -> new FetchRequestData.FetchPartition().setPartition(index))
                .toList();
        FetchRequestData request = new FetchRequestData();
        for (int index = 0; index < topicCount; index++) {
            request.topics()
                    .add(new FetchRequestData.FetchTopic().setTopic("n" + index).setPartitions(partitions));
        }
        return encodeRequest(request, 4);
    }

    private static <T> List<T> repeatElement(T element) {
        return Collections.nCopies(MAX_ARRAY_LENGTH - 1, element);
    }

    private static byte[] encodeDescribeConfigs(ConfigResource.Type type, String name) {
        var resource = new DescribeConfigsRequestData.DescribeConfigsResource()
                .setResourceType(type.id())
                .setResourceName(name)
                .setConfigurationKeys(null);
        return encodeRequest(
                new DescribeConfigsRequestData()
                        .setResources(repeatElement(resource))
                        .setIncludeSynonyms(true),
                4);
    }

    private static byte[] encodeCreateTopics(List<String> names, int partitionCount) {
        CreateTopicsRequestData request =
                new CreateTopicsRequestData().setTimeoutMs(10_000).setValidateOnly(true);
        for (String name : names) {
            request.topics()
                    .add(new CreateTopicsRequestData.CreatableTopic()
                            .setName(name)
                            .setNumPartitions(partitionCount)
                            .setReplicationFactor((short) 1));
        }
        return encodeRequest(request, 7);
    }

    /** One record whose value, of zeros, is declared even longer than it is. */
    private static ByteBuffer compressHugeRecord(CompressionType codec) throws IOException {
        ByteBufferOutputStream compressed = new ByteBufferOutputStream(1 << 20);
        try (OutputStream output = Compression.of(codec).build().wrapForOutput(compressed, RecordBatches.MAGIC)) {
            output.write(new byte[] {-2, -1, -1, -1, 7, 0, 0, 0, 1, -2, -1, -1, -1, 3});
            byte[] zeros = new byte[1 << 20];
            for (int index = 0; index < BOMB_MIB; index++) {
                output.write(zeros);
            }
        }
        return compressed.buffer().flip();
    }

    private static byte[] encodeProduce(CompressionType codec, ByteBuffer records) {
        ByteBuf batch = Unpooled.buffer();
        RecordBatches.writeEmptyBatch(batch, -1, 0, 1);
        batch.setInt(RecordBatches.HEADER_SIZE - Integer.BYTES, 1).writeBytes(records);
        batch.setInt(Long.BYTES, batch.writerIndex() - Long.BYTES - Integer.BYTES);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, codec.id, 0);
        var partition = new ProduceRequestData.PartitionProduceData()
                .setRecords(MemoryRecords.readableRecords(batch.nioBuffer()));
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData().setName(TOPIC).setPartitionData(List.of(partition)));
        return encodeRequest(request, 7);
    }

    static byte[] encodeRequest(ApiMessage request, int version) {
        ByteBuffer body =
                MessageUtil.toByteBufferAccessor(request, (short) version).buffer();
        return encodeFrame(ApiKeys.forId(request.apiKey()), version, Unpooled.wrappedBuffer(body));
    }

    private static byte[] encodeFrame(ApiKeys key, int version, ByteBuf body) {
        ByteBuf frame = Unpooled.buffer()
                .writeInt(0)
                .writeShort(key.id)
                .writeShort(version)
                .writeInt(1);
        // An empty client ID, and no tagged fields in a flexible version.
        frame.writeZero(key.requestHeaderVersion((short) version) >= 2 ? 3 : 2).writeBytes(body);
        return ByteBufUtil.getBytes(frame.setInt(0, frame.writerIndex() - Integer.BYTES));
    }
}
