package io.runflat.bench.stress;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.local.cluster.Node;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A blocking connection that sends encoded requests and keeps only the start of each response. */
final class RawConnection implements AutoCloseable {
    private static final int KEPT_RESPONSE_BYTES = 1024;

    private final Socket socket = new Socket();
    private final Node broker;
    private final LongAdder responseCount;
    private @Nullable DataInputStream input;

    RawConnection(Node broker, LongAdder responseCount) {
        this.broker = broker;
        this.responseCount = responseCount;
    }

    static byte[] encodeRequest(ApiMessage request, int version) {
        ByteBuffer body =
                MessageUtil.toByteBufferAccessor(request, (short) version).buffer();
        return encodeFrame(ApiKeys.forId(request.apiKey()), (short) version, body);
    }

    static byte[] encodeFrame(ApiKeys key, short version, ByteBuffer body) {
        // An empty client ID, and no tagged fields in a flexible version.
        byte[] headerEnd = new byte[key.requestHeaderVersion(version) >= 2 ? 3 : 2];
        int size = 2 * Short.BYTES + Integer.BYTES + headerEnd.length + body.remaining();
        return ByteBuffer.allocate(Integer.BYTES + size)
                .putInt(size)
                .putShort(key.id)
                .putShort(version)
                .putInt(0)
                .put(headerEnd)
                .put(body)
                .array();
    }

    /** {@code frame} has an empty client ID. */
    static byte[] replaceClientId(byte[] frame, String clientId) {
        byte[] name = clientId.getBytes(UTF_8);
        int nameIndex = 2 * Integer.BYTES + 3 * Short.BYTES;
        return ByteBuffer.allocate(frame.length + name.length)
                .put(frame, 0, nameIndex)
                .put(name)
                .put(frame, nameIndex, frame.length - nameIndex)
                .putInt(0, frame.length + name.length - Integer.BYTES)
                .putShort(nameIndex - Short.BYTES, (short) name.length)
                .array();
    }

    int getBrokerId() {
        return broker.id();
    }

    void connectSocket() throws IOException {
        socket.setTcpNoDelay(true);
        // Closing resets the connection, which leaves no local port in TIME_WAIT.
        socket.setSoLinger(true, 0);
        socket.connect(new InetSocketAddress(InetAddress.ofLiteral(Node.HOST), broker.port()));
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 4 * KEPT_RESPONSE_BYTES));
    }

    void sendFrames(byte[] frames) throws IOException {
        sendBytes(frames, 0, frames.length);
    }

    void sendBytes(byte[] bytes, int index, int length) throws IOException {
        socket.getOutputStream().write(bytes, index, length);
    }

    /** Returns the first bytes after the correlation ID. */
    ByteBuffer receiveResponse() throws IOException {
        DataInputStream stream = Objects.requireNonNull(input);
        int size = stream.readInt();
        byte[] start = new byte[Math.min(size, KEPT_RESPONSE_BYTES)];
        stream.readFully(start);
        byte[] discarded = new byte[Math.min(size - start.length, 64 * 1024)];
        for (int remaining = size - start.length; remaining > 0; remaining -= discarded.length) {
            stream.readFully(discarded, 0, Math.min(remaining, discarded.length));
        }
        responseCount.increment();
        return ByteBuffer.wrap(start).position(Integer.BYTES).slice();
    }

    ByteBuffer exchangeFrames(byte[] request) throws IOException {
        sendFrames(request);
        return receiveResponse();
    }

    /** Thread-safe. */
    @Override
    public void close() {
        Utils.closeQuietly(socket, "socket");
    }
}
