package io.runflat.bench.stress;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** Loads that fill the heap with the state of producers, transactions and groups, until the brokers reject more. */
final class StateLoads {
    private static final String TOPIC = "stress-state";
    private static final int PARTITION_COUNT = 300;
    private static final List<Integer> PARTITIONS =
            IntStream.range(0, PARTITION_COUNT).boxed().toList();

    private StateLoads() {}

    /** One topic gets half of the rows that remain, so this uses several. */
    static void addProducerIds(StressContext context) {
        int topicCount = 4;
        IntStream.range(0, topicCount)
                .forEach(index -> context.createTargetTopic(TOPIC + "-" + index, PARTITION_COUNT, Map.of()));
        context.addTargetConnections(context.scaleCount(8), connection -> {
            for (int index = 0; ; index = (index + 1) % topicCount) {
                InitProducerIdResponseData producer = initializeProducer(connection, null);
                if (producer.errorCode() == 0) {
                    connection.exchangeFrames(new DataRequests(TOPIC + "-" + index, PARTITIONS)
                            .encodeProduce(MemoryRecords.withIdempotentRecords(
                                    Compression.NONE,
                                    producer.producerId(),
                                    producer.producerEpoch(),
                                    0,
                                    new SimpleRecord(new byte[1]))));
                }
            }
        });
    }

    /** Each transactional ID leaves a transaction open. */
    static void addTransactions(StressContext context) {
        prepareTopics(context);
        AtomicInteger idCount = new AtomicInteger();
        context.addConnections(context.scaleCount(60), connection -> {
            while (true) {
                String transactionalId = "stress-" + idCount.incrementAndGet() + "t".repeat(2_000);
                addPartitions(connection, transactionalId, initializeProducer(connection, transactionalId), PARTITIONS);
            }
        });
        context.addRequestLoops(
                context.scaleCount(12), _ -> RawConnection.encodeRequest(new ListTransactionsRequestData(), 0));
    }

    /** A connection tries IDs until its broker coordinates one, and then aborts overlapping transactions with it. */
    static void addAborts(StressContext context) {
        prepareTopics(context);
        AtomicInteger idCount = new AtomicInteger();
        List<Integer> partitions = PARTITIONS.subList(0, 30);
        context.addTargetConnections(context.scaleCount(300), connection -> {
            String transactionalId = "stress-abort-" + idCount.incrementAndGet();
            InitProducerIdResponseData producer = initializeProducer(connection, transactionalId);
            for (int sequence = 0; producer.errorCode() == 0; sequence++) {
                addPartitions(connection, transactionalId, producer, partitions);
                MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                        Compression.NONE,
                        producer.producerId(),
                        producer.producerEpoch(),
                        sequence,
                        new SimpleRecord(new byte[1]));
                connection.exchangeFrames(RawConnection.encodeRequest(
                        new DataRequests(TOPIC, partitions).createProduce(batch).setTransactionalId(transactionalId),
                        DataRequests.PRODUCE_VERSION));
                connection.exchangeFrames(RawConnection.encodeRequest(
                        new EndTxnRequestData()
                                .setTransactionalId(transactionalId)
                                .setProducerId(producer.producerId())
                                .setProducerEpoch(producer.producerEpoch()),
                        1));
            }
        });
    }

    /** Members of both protocols, and commits with the longest metadata. */
    static void addGroupState(StressContext context) {
        prepareTopics(context);
        AtomicInteger groupCount = new AtomicInteger();
        List<IntFunction<byte[]>> requestFactories =
                List.of(StateLoads::encodeJoin, StateLoads::encodeHeartbeat, StateLoads::encodeCommit);
        for (IntFunction<byte[]> encodeRequest : requestFactories) {
            context.addConnections(context.scaleCount(30), connection -> {
                while (true) {
                    connection.exchangeFrames(encodeRequest.apply(groupCount.incrementAndGet()));
                    StressContext.pauseClient();
                }
            });
        }
    }

    private static byte[] encodeJoin(int groupIndex) {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId("stress-classic-" + groupIndex)
                .setProtocolType("stress")
                .setSessionTimeoutMs(300_000)
                .setRebalanceTimeoutMs(1_000);
        IntStream.range(0, 64)
                .forEach(index -> request.protocols()
                        .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                                .setName("protocol-" + index)
                                .setMetadata(new byte[8_000])));
        return RawConnection.encodeRequest(request, 3);
    }

    private static byte[] encodeHeartbeat(int memberIndex) {
        return RawConnection.encodeRequest(
                new ConsumerGroupHeartbeatRequestData()
                        .setGroupId("stress-consumer-" + memberIndex % 100)
                        .setMemberId("member-" + memberIndex)
                        .setRebalanceTimeoutMs(300_000)
                        .setSubscribedTopicRegex("stress-.*|" + memberIndex)
                        .setTopicPartitions(List.of()),
                1);
    }

    private static byte[] encodeCommit(int groupIndex) {
        String metadata = "m".repeat(4_096);
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName(TOPIC)
                .setPartitions(PARTITIONS.stream()
                        .map(index -> new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setPartitionIndex(index)
                                .setCommittedMetadata(metadata))
                        .toList());
        return RawConnection.encodeRequest(
                new OffsetCommitRequestData()
                        .setGroupId("stress-commit-" + groupIndex)
                        .setTopics(List.of(topic)),
                8);
    }

    /** A broker remembers each rejected batch of a connection without idempotence. These are for other brokers. */
    static void addRejections(StressContext context) {
        String topic = "stress-rejections";
        int leaderId = context.getCluster().getBrokerIds().getLast();
        context.createTopicOnce(new NewTopic(topic, StressContext.assignPartitions(leaderId, PARTITION_COUNT)));
        byte[] request = new DataRequests(topic, PARTITIONS)
                .encodeProduce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
        context.addTargetConnections(context.scaleCount(600), connection -> {
            while (true) {
                connection.exchangeFrames(request);
                StressContext.pauseClient();
            }
        });
    }

    private static void prepareTopics(StressContext context) {
        context.createTargetTopic(TOPIC, PARTITION_COUNT, Map.of());
    }

    private static InitProducerIdResponseData initializeProducer(
            RawConnection connection, @Nullable String transactionalId) throws IOException {
        byte[] request = RawConnection.encodeRequest(
                new InitProducerIdRequestData()
                        .setTransactionalId(transactionalId)
                        .setTransactionTimeoutMs(300_000),
                1);
        var response =
                new InitProducerIdResponseData(new ByteBufferAccessor(connection.exchangeFrames(request)), (short) 1);
        if (response.errorCode() != 0) {
            StressContext.pauseClient();
        }
        return response;
    }

    private static void addPartitions(
            RawConnection connection,
            String transactionalId,
            InitProducerIdResponseData producer,
            List<Integer> partitions)
            throws IOException {
        if (producer.errorCode() != 0) {
            return;
        }
        AddPartitionsToTxnRequestData request = new AddPartitionsToTxnRequestData()
                .setV3AndBelowTransactionalId(transactionalId)
                .setV3AndBelowProducerId(producer.producerId())
                .setV3AndBelowProducerEpoch(producer.producerEpoch());
        request.v3AndBelowTopics()
                .add(new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                        .setName(TOPIC)
                        .setPartitions(partitions));
        connection.exchangeFrames(RawConnection.encodeRequest(request, 1));
    }
}
