package io.runflat.controller.raft;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.control.log.LogSummary;
import io.runflat.controller.raft.PeerProtocol.Lane;
import io.runflat.controller.raft.PeerProtocol.Method;
import io.runflat.controller.raft.PeerProtocol.Request;
import io.runflat.controller.raft.PeerProtocol.Response;
import io.runflat.metadata.ClusterVersion;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Sends requests to the other members. Thread-safe: only the network loop changes its state. */
final class PeerClient {
    private static final long BASE_TIMEOUT_MS = 2_000;
    private static final int MIN_BYTES_PER_MS = 1_000;

    private record Route(int peerId, Lane lane) {}

    private record PendingCall(CompletableFuture<byte[]> result, ScheduledTask timeout) {}

    private final QuorumConfig config;
    private final Transport transport;
    private final EventLoop loop;
    private final Supplier<@Nullable LogSummary> summarySupplier;
    private final Map<Route, PeerConnection> connections = new HashMap<>();
    private final Map<Integer, Integer> clusterVersionsByPeerId = new ConcurrentHashMap<>();
    private long nextCallId;
    private boolean closed;

    /** {@code summarySupplier} runs on the thread that sends a request, because it can block. */
    PeerClient(
            QuorumConfig config, Transport transport, EventLoop loop, Supplier<@Nullable LogSummary> summarySupplier) {
        this.summarySupplier = summarySupplier;
        this.config = config;
        this.transport = transport;
        this.loop = loop;
    }

    /** The result completes within a timeout that grows with the payload; it fails with an {@link IOException}. */
    CompletableFuture<byte[]> sendRequest(int peerId, Method method, byte[] payload) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        LogSummary summary = summarySupplier.get();
        loop.execute(() -> {
            if (closed) {
                result.completeExceptionally(new IOException("The member is closed"));
            } else {
                connections
                        .computeIfAbsent(new Route(peerId, method.getLane()), PeerConnection::new)
                        .sendRequest(
                                new Request(nextCallId++, config.getIdentity(), peerId, method, payload, summary),
                                result);
            }
        });
        return result;
    }

    CompletableFuture<MemberStatus> requestStatus(int peerId) {
        return sendRequest(peerId, Method.GET_STATUS, new byte[0]).thenApply(PeerProtocol.STATUS_CODEC::decode);
    }

    /** Blocks until the reply arrives. */
    <T> T callPeer(int peerId, Method method, MessageLite request, Parser<T> replyParser) throws IOException {
        try {
            return replyParser.parseFrom(
                    sendRequest(peerId, method, request.toByteArray()).get());
        } catch (ExecutionException e) {
            throw IOUtils.toIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted during " + method + " to controller " + peerId);
        }
    }

    /** A peer that has never answered counts as one of the previous release. */
    int getSupportedClusterVersion() {
        return config.getPeerIds().stream()
                .mapToInt(peerId -> clusterVersionsByPeerId.getOrDefault(peerId, ClusterVersion.OLDEST_SUPPORTED))
                .reduce(ClusterVersion.LATEST, Math::min);
    }

    void close() {
        loop.execute(() -> {
            closed = true;
            List.copyOf(connections.values()).forEach(connection -> connection.failCalls("the member is closed"));
        });
    }

    private final class PeerConnection implements ConnectionListener {
        private final Route route;
        private final Connection connection;
        private final Map<Long, PendingCall> pendingCalls = new HashMap<>();

        PeerConnection(Route route) {
            this.route = route;
            connection = transport.connect(
                    Objects.requireNonNull(config.voters().get(route.peerId())), PeerProtocol.SERVICE_NAME, loop, this);
        }

        void sendRequest(Request request, CompletableFuture<byte[]> result) {
            long timeoutMs = BASE_TIMEOUT_MS + request.payload().length / MIN_BYTES_PER_MS;
            ScheduledTask timeout = loop.scheduleMs(timeoutMs, () -> failCalls("no response in " + timeoutMs + " ms"));
            pendingCalls.put(request.callId(), new PendingCall(result, timeout));
            ByteBuf message = connection.allocateMessage(request.payload().length + 256);
            PeerProtocol.REQUEST_CODEC.encode(request, message);
            connection.send(message);
        }

        @Override
        public void onMessage(ByteBuf message) {
            clusterVersionsByPeerId.put(route.peerId(), connection.getAcceptorClusterVersion());
            Response response = PeerProtocol.RESPONSE_CODEC.decode(message);
            PendingCall call = pendingCalls.remove(response.callId());
            if (call == null) {
                failCalls("response to unknown call " + response.callId());
            } else if (response.error() != null) {
                failCall(call, response.error());
            } else {
                call.timeout().cancel();
                call.result().complete(response.payload());
            }
        }

        @Override
        public void onClosed(CloseCause cause) {
            failCalls("connection closed: " + cause);
        }

        /** Also closes the connection, so that the next request does not queue behind a retransmission. */
        void failCalls(String reason) {
            connections.remove(route, this);
            connection.close();
            pendingCalls.values().forEach(call -> failCall(call, reason));
            pendingCalls.clear();
        }

        private void failCall(PendingCall call, String reason) {
            call.timeout().cancel();
            call.result().completeExceptionally(new IOException("Controller " + route.peerId() + ": " + reason));
        }
    }
}
