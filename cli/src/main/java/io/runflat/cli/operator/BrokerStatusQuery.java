package io.runflat.cli.operator;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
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

/** Asks one broker for what the metadata does not hold. */
final class BrokerStatusQuery {
    private static final long TIMEOUT_MS = 2_000;

    private static final RpcProtocol<Byte, Optional<BrokerStatus>> PROTOCOL = new RpcProtocol<>() {
        @Override
        public void writeRequest(Byte request, ByteBuf message) {
            message.writeByte(request);
        }

        @Override
        public Optional<BrokerStatus> readResponse(ByteBuf message, Byte oldestRequest) {
            return Optional.of(BrokerStatus.CODEC.decode(message));
        }

        @Override
        public Optional<BrokerStatus> createFailure(Byte request, String reason) {
            return Optional.empty();
        }
    };

    private BrokerStatusQuery() {}

    /** Asks all brokers in parallel and blocks. The result lacks those that did not respond in time. */
    static Map<Integer, BrokerStatus> queryBrokers(
            Collection<BrokerInfo> brokers, EventLoop loop, Transport transport) {
        Map<Integer, CompletableFuture<Optional<BrokerStatus>>> results = new HashMap<>();
        for (BrokerInfo broker : brokers) {
            CompletableFuture<Optional<BrokerStatus>> result = new CompletableFuture<>();
            results.put(broker.id(), result);
            loop.execute(() -> new RpcClient<>(
                            transport, broker.internalEndpoint(), BrokerStatus.SERVICE_NAME, loop, PROTOCOL)
                    .sendLastRequest((byte) 0, TIMEOUT_MS, result::complete));
        }
        Map<Integer, BrokerStatus> statuses = new HashMap<>();
        results.forEach((brokerId, result) -> result.join().ifPresent(status -> statuses.put(brokerId, status)));
        return statuses;
    }
}
