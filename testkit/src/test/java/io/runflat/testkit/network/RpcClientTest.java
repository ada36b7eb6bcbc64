package io.runflat.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.RpcClient;
import io.runflat.transport.RpcProtocol;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * It is in this module because it needs the simulated network. A response is its request; a failure is the negation.
 */
class RpcClientTest implements RpcProtocol<Integer, Integer> {
    private static final Endpoint SERVER = new Endpoint("server", 1);

    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final List<Integer> results = new ArrayList<>();
    private final SimulatedProcess server = scheduler.createProcess("server");
    private final EventLoop serverLoop = server.createLoop("server");
    private Connection serverConnection;
    private RpcClient<Integer, Integer> client;

    @BeforeEach
    void connectClient() {
        network.createTransport(server, SERVER).registerService("test", serverLoop, connection -> {
            serverConnection = connection;
            return new ConnectionListener() {
                @Override
                public void onMessage(ByteBuf message) {}

                @Override
                public void onClosed(CloseCause cause) {}
            };
        });
        SimulatedProcess process = scheduler.createProcess("client");
        client = new RpcClient<>(
                network.createTransport(process, new Endpoint("client", 1)),
                SERVER,
                "test",
                process.createLoop("client"),
                this);
        client.sendRequest(1, 1_000, results::add);
        client.sendRequest(2, RpcClient.NO_TIMEOUT, results::add);
        scheduler.runForMs(100);
    }

    @Test
    void matchesResponsesInAnyOrderAndCancelsTheirTimeouts() {
        sendResponse(2);
        sendResponse(1);
        scheduler.runForMs(2_000);

        assertThat(results).containsExactly(2, 1);
        assertThat(client.isClosed()).isFalse();
    }

    @Test
    void timeoutFailsAllRequestsOnce() {
        scheduler.runForMs(1_000);
        sendResponse(1);
        client.close();

        assertThat(results).containsExactly(-1, -2);
    }

    @Test
    void requestWithTheIdOfAnOpenOneFails() {
        client.sendRequest(2, RpcClient.NO_TIMEOUT, results::add);
        sendResponse(2);

        assertThat(results).containsExactly(-2, 2);
    }

    @Test
    void unexpectedResponseClosesTheConnection() {
        sendResponse(3);

        assertThat(results).containsExactly(-1, -2);
    }

    @Test
    void closedClientFailsARequestInALaterTask() {
        server.crash();
        scheduler.runForMs(100);

        client.sendRequest(3, RpcClient.NO_TIMEOUT, results::add);

        assertThat(results).containsExactly(-1, -2);
        scheduler.runForMs(100);
        assertThat(results).containsExactly(-1, -2, -3);
    }

    private void sendResponse(int value) {
        serverLoop.execute(
                () -> serverConnection.send(serverConnection.allocateMessage(0).writeInt(value)));
        scheduler.runForMs(100);
    }

    @Override
    public void writeRequest(Integer request, ByteBuf message) {
        message.writeInt(request);
    }

    @Override
    public Integer readResponse(ByteBuf message, Integer oldestRequest) {
        return message.readInt();
    }

    @Override
    public Integer createFailure(Integer request, String reason) {
        return -request;
    }

    @Override
    public long getRequestId(Integer request) {
        return request.longValue();
    }

    @Override
    public long getResponseId(Integer response) {
        return response.longValue();
    }
}
