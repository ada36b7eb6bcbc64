package io.runflat.bench.connections;

import io.runflat.local.CommandException;
import io.runflat.local.Waits;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A blocking client connection with one request in flight. One thread uses it at a time. */
final class BrokerConnection {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final short API_VERSIONS_VERSION = 3;
    private static final short METADATA_VERSION = 12;
    private static final int INPUT_BUFFER_BYTES = 256;

    private final InetSocketAddress address;
    private final String topic;
    private final Duration timeout;
    private Socket socket = new Socket();
    private @Nullable DataInputStream input;
    private int correlationId;
    private long retryCount;

    BrokerConnection(InetSocketAddress address, String topic, Duration timeout) {
        this.address = address;
        this.topic = topic;
        this.timeout = timeout;
    }

    long getRetryCount() {
        return retryCount;
    }

    /** Connects if necessary, and repeats {@code request} after I/O errors and retriable errors until the timeout. */
    AbstractResponse sendRequest(AbstractRequest request) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                AbstractResponse response = exchangeFrames(request, input != null ? input : openSocket());
                response.errorCounts().keySet().forEach(error -> checkError(request, error));
                return response;
            } catch (IOException | RetriableException e) {
                if (System.nanoTime() - deadlineNs >= 0) {
                    throw new CommandException(request.apiKey() + " to " + address + " failed", e);
                }
                if (e instanceof IOException) {
                    closeSocket();
                }
                retryCount++;
                Waits.sleepFor(RETRY_DELAY);
            }
        }
    }

    void closeSocket() {
        Utils.closeQuietly(socket, "socket");
        input = null;
    }

    private static void checkError(AbstractRequest request, Errors error) {
        if (error.exception() instanceof RetriableException retriable) {
            throw retriable;
        } else if (error != Errors.NONE) {
            throw new ViolationException(request.apiKey() + " failed with the non-retriable error " + error);
        }
    }

    /** Sends what a stock client sends after losing a connection: ApiVersions, then Metadata for its topic. */
    private DataInputStream openSocket() throws IOException {
        socket = new Socket();
        socket.setTcpNoDelay(true);
        // Closing resets the connection, as a failed proxy would, and leaves no local port in TIME_WAIT.
        socket.setSoLinger(true, 0);
        socket.setSoTimeout((int) timeout.toMillis());
        socket.connect(address, (int) timeout.toMillis());
        DataInputStream opened =
                new DataInputStream(new BufferedInputStream(socket.getInputStream(), INPUT_BUFFER_BYTES));
        exchangeFrames(new ApiVersionsRequest.Builder().build(API_VERSIONS_VERSION), opened);
        exchangeFrames(new MetadataRequest.Builder(List.of(topic), false).build(METADATA_VERSION), opened);
        input = opened;
        return opened;
    }

    private AbstractResponse exchangeFrames(AbstractRequest request, DataInputStream responses) throws IOException {
        RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "bench", correlationId++);
        ByteBuffer body = request.serializeWithHeader(header);
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.remaining());
        socket.getOutputStream().write(frame.putInt(body.remaining()).put(body).array());
        byte[] response = new byte[responses.readInt()];
        responses.readFully(response);
        return AbstractResponse.parseResponse(ByteBuffer.wrap(response), header);
    }
}
