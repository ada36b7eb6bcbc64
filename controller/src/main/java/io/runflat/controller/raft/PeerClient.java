package io.runflat.controller.raft;

import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.control.log.LogSummary;
import io.runflat.controller.raft.PeerProtocol.Lane;
import io.runflat.controller.raft.PeerProtocol.Method;
import io.runflat.controller.raft.PeerProtocol.Request;
import io.runflat.controller.raft.PeerProtocol.Response;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord.VoterSet;
import io.runflat.transport.RpcClient;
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

    private record Route(int peerId, Endpoint endpoint, Lane lane) {}

    private final QuorumConfig config;
    private final Transport transport;
    private final EventLoop loop;
    private final Supplier<@Nullable LogSummary> summarySupplier;
    private final Map<Route, RpcClient<Request, Response>> connections = new HashMap<>();
    private final Map<Integer, Integer> clusterVersionsByPeerId = new ConcurrentHashMap<>();
    private final Map<Integer, Endpoint> loggedEndpoints = new ConcurrentHashMap<>();
    private final Map<Integer, List<Integer>> nextVoterIdsByPeerId = new ConcurrentHashMap<>();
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
            } else if (findEndpoint(peerId) == null) {
                result.completeExceptionally(new IOException("The address of controller " + peerId + " is unknown"));
            } else {
                sendOnLane(new Request(nextCallId++, config.getIdentity(), peerId, method, payload, summary), result);
            }
        });
        return result;
    }

    /** The configured addresses keep their precedence. */
    void updateEndpoints(VoterSet voterSet) {
        loggedEndpoints.putAll(voterSet.resolveEndpoints(Map.of()));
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

    /** Returns the {@link QuorumConfig#nextVoterIds} of this member, or those in the last response of a peer. */
    List<Integer> getNextVoterIds(int nodeId) {
        return nodeId == config.nodeId()
                ? config.nextVoterIds().get()
                : nextVoterIdsByPeerId.getOrDefault(nodeId, List.of());
    }

    void close() {
        loop.execute(() -> {
            closed = true;
            List.copyOf(connections.values()).forEach(RpcClient::close);
        });
    }

    private void sendOnLane(Request request, CompletableFuture<byte[]> result) {
        int peerId = request.targetNodeId();
        RpcClient<Request, Response> client = getConnection(new Route(
                peerId,
                Objects.requireNonNull(findEndpoint(peerId)),
                request.method().getLane()));
        client.sendRequest(request, BASE_TIMEOUT_MS + request.payload().length / MIN_BYTES_PER_MS, response -> {
            if (response.callId() != PeerProtocol.NO_CALL_ID) {
                clusterVersionsByPeerId.put(peerId, client.getAcceptorClusterVersion());
            }
            if (response.error() == null) {
                nextVoterIdsByPeerId.put(peerId, Objects.requireNonNullElse(response.nextVoterIds(), List.of()));
                result.complete(response.payload());
            } else {
                result.completeExceptionally(new IOException("Controller " + peerId + ": " + response.error()));
            }
        });
    }

    /** Closes the connections to a former address of the peer, at which another controller may listen. */
    private RpcClient<Request, Response> getConnection(Route route) {
        for (Route other : List.copyOf(connections.keySet())) {
            if (other.peerId() == route.peerId() && !other.endpoint().equals(route.endpoint())) {
                Objects.requireNonNull(connections.remove(other)).close();
            }
        }
        return connections.compute(
                route,
                (_, existing) -> existing == null || existing.isClosed()
                        ? new RpcClient<>(
                                transport, route.endpoint(), PeerProtocol.SERVICE_NAME, loop, PeerProtocol.PROTOCOL)
                        : existing);
    }

    private @Nullable Endpoint findEndpoint(int peerId) {
        return config.voters().getOrDefault(peerId, loggedEndpoints.get(peerId));
    }
}
