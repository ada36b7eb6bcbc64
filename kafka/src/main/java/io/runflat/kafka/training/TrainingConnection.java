package io.runflat.kafka.training;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** A blocking connection. Kafka's own clients cannot use a Unix domain socket. */
final class TrainingConnection implements AutoCloseable {
    private final SocketChannel channel;
    private final DataInputStream input;
    private int correlationId;

    TrainingConnection(SocketAddress address) throws IOException {
        channel = SocketChannel.open(address);
        input = new DataInputStream(Channels.newInputStream(channel));
    }

    /** @throws IOException also if the response has an error code */
    <T> T sendRequest(ApiMessage request, int version, Class<T> responseType) throws IOException {
        return readSuccess(writeRequest(request, version), responseType);
    }

    /** Reads the response to the oldest request in flight, and throws if it has an error code. */
    <T> T readSuccess(RequestHeader header, Class<T> responseType) throws IOException {
        AbstractResponse response = readResponse(header);
        if (response.errorCounts().keySet().stream().anyMatch(error -> error.code() != 0)) {
            throw new IOException(response.apiKey() + " failed with " + response.errorCounts());
        }
        return responseType.cast(response.data());
    }

    AbstractResponse exchangeMessages(ApiMessage request, int version) throws IOException {
        return readResponse(writeRequest(request, version));
    }

    RequestHeader writeRequest(ApiMessage request, int version) throws IOException {
        RequestHeader header =
                new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "training", correlationId++);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
        ByteBuffer[] frame = {ByteBuffer.allocate(Integer.BYTES).putInt(0, body.remaining()), body};
        while (body.hasRemaining()) {
            channel.write(frame);
        }
        return header;
    }

    private AbstractResponse readResponse(RequestHeader header) throws IOException {
        byte[] response = new byte[input.readInt()];
        input.readFully(response);
        return AbstractResponse.parseResponse(ByteBuffer.wrap(response), header);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
