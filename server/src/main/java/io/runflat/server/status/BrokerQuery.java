package io.runflat.server.status;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.codec.MessageCodec;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.status.BrokerStatus;
import io.runflat.transport.RpcClient;
import io.runflat.transport.RpcProtocol;
import io.runflat.transport.Transport;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks brokers for what the metadata does not hold. */
public final class BrokerQuery<R> {
    private static final long TIMEOUT_MS = 2_000;

    private final String serviceName;
    private final byte[] request;
    private final MessageCodec<R> responseCodec;

    private BrokerQuery(String serviceName, byte[] request, MessageCodec<R> responseCodec) {
        this.serviceName = serviceName;
        this.request = request;
        this.responseCodec = responseCodec;
    }

    public static BrokerQuery<BrokerStatus> createStatusQuery() {
        return new BrokerQuery<>(BrokerStatus.SERVICE_NAME, new byte[1], BrokerStatus.CODEC);
    }

    /** A broker of release 0.3.0 does not respond to it. */
    public static BrokerQuery<BrokerActivity> createActivityQuery(BrokerActivity.Request request) {
        return new BrokerQuery<>(
                BrokerActivity.SERVICE_NAME, BrokerActivity.Request.CODEC.encode(request), BrokerActivity.CODEC);
    }

    /** Asks all brokers in parallel and blocks. The result lacks those that did not respond in time. */
    public Map<Integer, R> queryBrokers(Collection<BrokerInfo> brokers, EventLoop loop, Transport transport) {
        Map<Integer, CompletableFuture<Optional<R>>> results = new HashMap<>();
        for (BrokerInfo broker : brokers) {
            CompletableFuture<Optional<R>> result = new CompletableFuture<>();
            results.put(broker.id(), result);
            loop.execute(() -> new RpcClient<>(transport, broker.internalEndpoint(), serviceName, loop, new Protocol())
                    .sendLastRequest(request, TIMEOUT_MS, result::complete));
        }
        Map<Integer, R> responses = new HashMap<>();
        results.forEach((brokerId, result) -> result.join().ifPresent(response -> responses.put(brokerId, response)));
        return responses;
    }

    private final class Protocol implements RpcProtocol<byte[], Optional<R>> {
        @Override
        public void writeRequest(byte[] body, ByteBuf message) {
            message.writeBytes(body);
        }

        @Override
        public Optional<R> readResponse(ByteBuf message, byte[] oldestRequest) {
            return Optional.of(responseCodec.decode(message));
        }

        @Override
        public Optional<R> createFailure(byte[] body, String reason) {
            return Optional.empty();
        }
    }
}
