package io.runflat.transport;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.common.ScheduledTask;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a service, and its open requests. A timeout closes it, so that no later request queues behind a
 * retransmission. A closed client does not reconnect. Owned by one event loop.
 */
public final class RpcClient<Q, R> {
    public static final long NO_TIMEOUT = -1;

    private final RpcProtocol<Q, R> protocol;
    private final EventLoop loop;
    private final Connection connection;

    /** By request ID, oldest first. */
    private final SequencedMap<Long, Call> openCalls = new LinkedHashMap<>();

    private long sentCount;
    private @Nullable String closeReason;

    public RpcClient(
            Transport transport, Endpoint endpoint, String serviceName, EventLoop loop, RpcProtocol<Q, R> protocol) {
        this.protocol = protocol;
        this.loop = loop;
        this.connection = transport.connect(endpoint, serviceName, loop, new Listener());
    }

    /**
     * {@code callback} runs exactly once, and not inside this call. It receives the protocol's failure once the
     * connection is closed, or {@code timeoutMs} has passed since this call and since the last partial response.
     */
    public void sendRequest(Q request, long timeoutMs, Consumer<R> callback) {
        long id = protocol.getRequestId(request);
        String reason = openCalls.containsKey(id) ? "an open request has the ID " + id : closeReason;
        if (reason != null) {
            loop.execute(() -> callback.accept(protocol.createFailure(request, reason)));
            return;
        }
        Call call = new Call(request, timeoutMs, callback);
        openCalls.put(id == RpcProtocol.IN_ORDER ? sentCount++ : id, call);
        call.restartTimeout();
        ByteBuf message = connection.allocateMessage(0);
        protocol.writeRequest(request, message);
        connection.sendAtCycleEnd(message);
    }

    /** Like {@link #sendRequest}, and closes this client before {@code callback} runs. */
    public void sendLastRequest(Q request, long timeoutMs, Consumer<R> callback) {
        sendRequest(request, timeoutMs, response -> {
            close();
            callback.accept(response);
        });
    }

    public boolean isClosed() {
        return closeReason != null;
    }

    public boolean hasOpenRequests() {
        return !openCalls.isEmpty();
    }

    /** See {@link Connection#getAcceptorClusterVersion}. */
    public int getAcceptorClusterVersion() {
        return connection.getAcceptorClusterVersion();
    }

    /** Fails the open requests inline, oldest first. */
    public void close() {
        failCalls("the client is closed");
    }

    private void failCalls(String reason) {
        if (closeReason == null) {
            closeReason = reason;
            connection.close();
            while (!openCalls.isEmpty()) {
                Call call = openCalls.pollFirstEntry().getValue();
                call.completeCall(protocol.createFailure(call.request, reason));
            }
        }
    }

    private final class Call {
        private final Q request;
        private final long timeoutMs;
        private final Consumer<R> callback;
        private @Nullable ScheduledTask timeout;

        Call(Q request, long timeoutMs, Consumer<R> callback) {
            this.request = request;
            this.timeoutMs = timeoutMs;
            this.callback = callback;
        }

        void restartTimeout() {
            cancelTimeout();
            if (timeoutMs != NO_TIMEOUT) {
                timeout = loop.scheduleMs(timeoutMs, () -> failCalls("no response in " + timeoutMs + " ms"));
            }
        }

        void completeCall(R response) {
            cancelTimeout();
            callback.accept(response);
        }

        private void cancelTimeout() {
            if (timeout != null) {
                timeout.cancel();
            }
        }
    }

    private final class Listener implements ConnectionListener {
        @Override
        public void onMessage(ByteBuf message) {
            if (!openCalls.isEmpty()) {
                Map.Entry<Long, Call> oldest = openCalls.firstEntry();
                R response = protocol.readResponse(message, oldest.getValue().request);
                boolean isInOrder = protocol.getRequestId(oldest.getValue().request) == RpcProtocol.IN_ORDER;
                Call call = openCalls.remove(isInOrder ? oldest.getKey() : protocol.getResponseId(response));
                if (call != null) {
                    call.completeCall(response);
                    return;
                }
            }
            throw new MalformedDataException("A response matches none of the " + openCalls.size() + " open requests");
        }

        @Override
        public void onPartialMessage() {
            openCalls.values().forEach(Call::restartTimeout);
        }

        @Override
        public void onClosed(CloseCause cause) {
            failCalls("connection closed: " + cause);
        }
    }
}
