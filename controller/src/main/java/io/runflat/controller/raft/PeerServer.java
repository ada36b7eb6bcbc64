package io.runflat.controller.raft;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.controller.raft.PeerProtocol.Lane;
import io.runflat.controller.raft.PeerProtocol.Request;
import io.runflat.controller.raft.PeerProtocol.Response;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;

/** Receives the other members' requests on the network loop and runs them in order on one thread per lane. */
final class PeerServer {
    /** Peers have few requests in flight, so a full queue means that the handler waits for a stalled disk. */
    private static final int MAX_QUEUED_REQUESTS = 16;

    private static final int MAX_QUEUED_REPLICATION_REQUESTS = 2;

    private final QuorumConfig config;
    private final EventLoop loop;
    private final CheckedFunction<Request, byte[], IOException> handler;
    private final Map<Lane, ExecutorService> executors = new EnumMap<>(Lane.class);
    private final AtomicBoolean hasClosedConnection = new AtomicBoolean();

    PeerServer(QuorumConfig config, EventLoop loop, CheckedFunction<Request, byte[], IOException> handler) {
        this.config = config;
        this.loop = loop;
        this.handler = handler;
        for (Lane lane : Lane.values()) {
            int capacity = lane == Lane.REPLICATION ? MAX_QUEUED_REPLICATION_REQUESTS : MAX_QUEUED_REQUESTS;
            Thread.Builder threads = Thread.ofPlatform().daemon().name("raft-" + config.nodeId() + "-" + lane);
            executors.put(
                    lane,
                    new ThreadPoolExecutor(
                            1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(capacity), threads.factory()));
        }
    }

    /** Connections outlive a restart of the member, so each request goes to the {@code currentServer}. */
    static void registerService(Transport transport, EventLoop loop, Supplier<PeerServer> currentServer) {
        transport.registerService(PeerProtocol.SERVICE_NAME, loop, connection -> new ConnectionListener() {
            @Override
            public void onMessage(ByteBuf message) {
                currentServer.get().dispatchRequest(connection, PeerProtocol.REQUEST_CODEC.decode(message));
            }

            @Override
            public void onClosed(CloseCause cause) {
                // The connection drops the responses that are still outstanding.
                currentServer.get().hasClosedConnection.set(true);
            }
        });
    }

    /** Returns whether a peer's connection has closed since the previous call. Thread-safe. */
    boolean pollClosedConnection() {
        return hasClosedConnection.getAndSet(false);
    }

    /** Rejects further requests and waits up to {@code timeoutMs} per lane for those that were accepted. */
    void close(long timeoutMs) throws InterruptedException {
        executors.values().forEach(ExecutorService::shutdown);
        for (ExecutorService executor : executors.values()) {
            if (!executor.awaitTermination(timeoutMs, TimeUnit.MILLISECONDS)) {
                executor.shutdownNow();
            }
        }
    }

    private void dispatchRequest(Connection connection, Request request) {
        if (request.targetNodeId() != config.nodeId()
                || !request.identity().clusterId().equals(config.clusterId())) {
            String error = "this endpoint has node.id=" + config.nodeId() + " and " + config.getIdentity()
                    + ", but the request is for node.id=" + request.targetNodeId() + " and " + request.identity();
            sendResponse(connection, request, error, new byte[0]);
            return;
        }
        try {
            Objects.requireNonNull(executors.get(request.method().getLane()))
                    .execute(() -> runRequest(connection, request));
        } catch (RejectedExecutionException e) {
            sendResponse(connection, request, "the member is closed or its request queue is full", new byte[0]);
        }
    }

    private void runRequest(Connection connection, Request request) {
        try {
            byte[] payload = handler.apply(request);
            loop.execute(() -> sendResponse(connection, request, null, payload));
        } catch (IOException | RuntimeException e) {
            loop.execute(() -> sendResponse(connection, request, e.toString(), new byte[0]));
        }
    }

    private void sendResponse(Connection connection, Request request, @Nullable String error, byte[] payload) {
        ByteBuf message = connection.allocateMessage(payload.length + 16);
        PeerProtocol.RESPONSE_CODEC.encode(
                new Response(
                        request.callId(), error, payload, config.nextVoterIds().get()),
                message);
        connection.send(message);
    }
}
