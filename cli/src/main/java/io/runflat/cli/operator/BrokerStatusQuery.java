package io.runflat.cli.operator;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.status.BrokerStatus;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks one broker for what the metadata does not hold. */
final class BrokerStatusQuery implements ConnectionListener {
    private static final long TIMEOUT_MS = 2_000;

    private final CompletableFuture<Optional<BrokerStatus>> result = new CompletableFuture<>();

    private BrokerStatusQuery() {}

    /** Asks all brokers in parallel and blocks. The result lacks those that did not answer in time. */
    static Map<Integer, BrokerStatus> queryBrokers(
            Collection<BrokerInfo> brokers, EventLoop loop, Transport transport) {
        Map<Integer, BrokerStatusQuery> queries = new HashMap<>();
        for (BrokerInfo broker : brokers) {
            BrokerStatusQuery query = new BrokerStatusQuery();
            queries.put(broker.id(), query);
            loop.execute(() -> query.sendRequest(broker, loop, transport));
        }
        Map<Integer, BrokerStatus> statuses = new HashMap<>();
        queries.forEach((brokerId, query) -> query.result.join().ifPresent(status -> statuses.put(brokerId, status)));
        return statuses;
    }

    private void sendRequest(BrokerInfo broker, EventLoop loop, Transport transport) {
        Connection connection = transport.connect(broker.internalEndpoint(), BrokerStatus.SERVICE_NAME, loop, this);
        connection.send(connection.allocateMessage(1).writeByte(0));
        loop.scheduleMs(TIMEOUT_MS, () -> {
            connection.close();
            result.complete(Optional.empty());
        });
    }

    @Override
    public void onMessage(ByteBuf message) {
        result.complete(Optional.of(BrokerStatus.CODEC.decode(message)));
    }

    @Override
    public void onClosed(CloseCause cause) {
        result.complete(Optional.empty());
    }
}
