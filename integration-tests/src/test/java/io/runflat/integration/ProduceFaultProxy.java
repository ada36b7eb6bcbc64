package io.runflat.integration;

import io.runflat.local.cluster.Node;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;

/**
 * A proxy for one broker that creates a sequence gap whose cause the partition does not see. It holds the corrupted
 * batch until its successor arrives, invalidates its checksum, and forwards both. Each Produce request must have one
 * batch of one record. With {@link #hideCorruptedBatch}, the broker does not receive that batch at all.
 */
final class ProduceFaultProxy implements AutoCloseable {
    /** A batch of producer epoch 0. */
    record BatchId(int partitionIndex, int sequence) {}

    private record Request(
            byte[] frame, RequestHeader header, @Nullable BatchId batchId) {}

    private final LoopbackServer server;
    private final int brokerPort;
    private final BatchId corruptedBatch;
    private final AtomicInteger remainingGapCount;
    private final Set<BatchId> receivedBatches = ConcurrentHashMap.newKeySet();
    private final Set<BatchId> timedOutBatches = ConcurrentHashMap.newKeySet();
    private volatile boolean hidesCorruptedBatch;

    ProduceFaultProxy(int brokerPort, BatchId corruptedBatch, int gapCount) throws IOException {
        this.brokerPort = brokerPort;
        this.corruptedBatch = corruptedBatch;
        this.remainingGapCount = new AtomicInteger(gapCount);
        this.server = new LoopbackServer(this::serveConnection);
    }

    String getAddress() {
        return Node.HOST + ":" + server.getPort();
    }

    /** Replaces the broker's responses to this batch with {@code REQUEST_TIMED_OUT} until the last gap. */
    void injectTimeouts(BatchId batchId) {
        timedOutBatches.add(batchId);
    }

    /** Rejects the corrupted batch retriably, as another broker would. */
    void hideCorruptedBatch() {
        hidesCorruptedBatch = true;
    }

    void endFaults() {
        remainingGapCount.set(0);
    }

    boolean hasReceived(BatchId batchId) {
        return receivedBatches.contains(batchId);
    }

    int getRemainingGapCount() {
        return remainingGapCount.get();
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void serveConnection(Socket client) {
        BatchId successor = new BatchId(corruptedBatch.partitionIndex(), corruptedBatch.sequence() + 1);
        Queue<Request> requests = new ArrayDeque<>();
        try (client;
                Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
            while (true) {
                Request request = readRequest(client);
                requests.add(request);
                boolean isGap = isCorrupted(request.batchId());
                while (isGap && !successor.equals(request.batchId())) {
                    request = readRequest(client);
                    requests.add(request);
                }
                if (isGap && hidesCorruptedBatch) {
                    writeFrame(client, createRejection(requests.remove()));
                }
                while (!requests.isEmpty()) {
                    writeFrame(broker, ByteBuffer.wrap(requests.element().frame()));
                    writeFrame(client, rewriteResponse(requests.remove(), ByteBuffer.wrap(readFrame(broker))));
                }
                if (isGap) {
                    remainingGapCount.decrementAndGet();
                }
            }
        } catch (IOException _) {
            // The client has disconnected.
        }
    }

    private boolean isCorrupted(@Nullable BatchId batchId) {
        return corruptedBatch.equals(batchId) && remainingGapCount.get() > 0;
    }

    private Request readRequest(Socket client) throws IOException {
        byte[] frame = readFrame(client);
        ByteBuffer input = ByteBuffer.wrap(frame);
        RequestHeader header = RequestHeader.parse(input);
        if (header.apiKey() != ApiKeys.PRODUCE) {
            return new Request(frame, header, null);
        }
        var topics = new ProduceRequestData(new ByteBufferAccessor(input), header.apiVersion()).topicData();
        var partition = topics.iterator().next().partitionData().getFirst();
        MemoryRecords records = (MemoryRecords) partition.records();
        if (records.firstBatch().producerEpoch() > 0) {
            return new Request(frame, header, null);
        }
        BatchId batchId = new BatchId(partition.index(), records.firstBatch().baseSequence());
        if (isCorrupted(batchId)) {
            // The buffer is a view of the frame.
            ByteBuffer bytes = records.buffer();
            bytes.put(bytes.limit() - 1, (byte) ~bytes.get(bytes.limit() - 1));
        }
        receivedBatches.add(batchId);
        return new Request(frame, header, batchId);
    }

    private ByteBuffer rewriteResponse(Request request, ByteBuffer frame) {
        RequestHeader header = request.header();
        if (header.apiKey() != ApiKeys.METADATA && header.apiKey() != ApiKeys.PRODUCE) {
            return frame;
        }
        ApiMessage response = AbstractResponse.parseResponse(frame, header).data();
        if (response instanceof MetadataResponseData metadata) {
            metadata.brokers().forEach(broker -> broker.setPort(server.getPort()));
        } else if (response instanceof ProduceResponseData produce) {
            produce.nodeEndpoints().forEach(broker -> broker.setPort(server.getPort()));
            if (request.batchId() != null
                    && timedOutBatches.contains(request.batchId())
                    && remainingGapCount.get() > 0) {
                produce.responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst()
                        .setErrorCode(Errors.REQUEST_TIMED_OUT.code());
            }
        }
        return encodeResponse(header, response);
    }

    private static ByteBuffer createRejection(Request request) {
        ByteBuffer input = ByteBuffer.wrap(request.frame());
        RequestHeader header = RequestHeader.parse(input);
        ProduceRequest produce = ProduceRequest.parse(new ByteBufferAccessor(input), header.apiVersion());
        return encodeResponse(
                header,
                produce.getErrorResponse(Errors.NOT_ENOUGH_REPLICAS.exception()).data());
    }

    private static ByteBuffer encodeResponse(RequestHeader header, ApiMessage response) {
        var responseHeader = header.toResponseHeader();
        return RequestUtils.serialize(
                responseHeader.data(), responseHeader.headerVersion(), response, header.apiVersion());
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        return frame;
    }

    private static void writeFrame(Socket socket, ByteBuffer frame) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + frame.remaining())
                        .putInt(frame.remaining())
                        .put(frame)
                        .array());
    }
}
