package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.runflat.testkit.SimulationScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** The client end of a connection. It checks the order and the framing of every response. */
final class TestClient {
    private static final long RESPONSE_TIMEOUT_MS = 120_000;

    final EmbeddedChannel channel;

    private final SimulationScheduler scheduler;
    private final ArrayDeque<RequestHeaderData> expectedResponses = new ArrayDeque<>();
    private final ByteBuf received = Unpooled.buffer();
    int nextCorrelationId;
    String clientId = "";

    TestClient(EmbeddedChannel channel, SimulationScheduler scheduler) {
        this.channel = channel;
        this.scheduler = scheduler;
    }

    /** Encodes a frame and expects a response to it. */
    byte[] encodeRequest(ApiMessage body, int version) {
        RequestHeaderData header = new RequestHeaderData()
                .setRequestApiKey(body.apiKey())
                .setRequestApiVersion((short) version)
                .setClientId(clientId)
                .setCorrelationId(nextCorrelationId++);
        expectedResponses.add(header);
        short headerVersion = ApiKeys.forId(body.apiKey()).requestHeaderVersion((short) version);
        ByteBuffer payload = RequestUtils.serialize(header, headerVersion, body, (short) version);
        return ByteBuffer.allocate(Integer.BYTES + payload.remaining())
                .putInt(payload.remaining())
                .put(payload)
                .array();
    }

    void sendBytes(byte[] bytes) {
        channel.writeInbound(channel.alloc().directBuffer(bytes.length).writeBytes(bytes));
    }

    /** Delivers {@code bytes} as one read of the socket into a buffer of {@code bufferBytes}. */
    @SuppressWarnings("deprecation")
    void sendAsSocketRead(byte[] bytes, int bufferBytes) {
        var handle = channel.config().getRecvByteBufAllocator().newHandle();
        handle.attemptedBytesRead(bufferBytes);
        handle.lastBytesRead(bytes.length);
        sendBytes(bytes);
    }

    void sendRequest(ApiMessage body, int version) {
        sendBytes(encodeRequest(body, version));
    }

    void sendWithoutResponse(ApiMessage body, int version) {
        byte[] frame = encodeRequest(body, version);
        expectedResponses.removeLast();
        sendBytes(frame);
    }

    <R extends ApiMessage> R callApi(ApiMessage body, int version, Class<R> responseType) {
        sendRequest(body, version);
        return receiveResponse(responseType);
    }

    byte[] receiveFrame() {
        scheduler.runUntil(() -> hasResponse() || !channel.isOpen(), RESPONSE_TIMEOUT_MS);
        assertThat(hasResponse()).as("response before the connection closed").isTrue();
        byte[] payload = new byte[received.readInt()];
        received.readBytes(payload).discardReadBytes();
        return payload;
    }

    <R extends ApiMessage> R receiveResponse(Class<R> responseType) {
        ByteBuffer frame = ByteBuffer.wrap(receiveFrame());
        RequestHeaderData request = expectedResponses.remove();
        ApiKeys key = ApiKeys.forId(request.requestApiKey());
        ResponseHeader header = ResponseHeader.parse(frame, key.responseHeaderVersion(request.requestApiVersion()));
        assertThat(header.correlationId()).isEqualTo(request.correlationId());
        ApiMessage body = key.messageType.newResponse();
        body.read(new ByteBufferAccessor(frame), request.requestApiVersion());
        assertThat(frame.remaining()).isZero();
        return responseType.cast(body);
    }

    boolean hasResponseWithin(long durationMs) {
        return scheduler.tryRunUntil(this::hasResponse, durationMs);
    }

    boolean isClosedWithin(long durationMs) {
        return scheduler.tryRunUntil(() -> !channel.isOpen(), durationMs);
    }

    int getUnparsedByteCount() {
        hasResponse();
        return received.readableBytes();
    }

    boolean hasResponse() {
        for (ByteBuf segment = channel.readOutbound(); segment != null; segment = channel.readOutbound()) {
            received.writeBytes(segment);
            segment.release();
        }
        return received.readableBytes() >= Integer.BYTES
                && received.readableBytes() >= Integer.BYTES + received.getInt(received.readerIndex());
    }
}
