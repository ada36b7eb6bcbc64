package io.runflat.transport;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.common.ScheduledTask;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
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
    private final Deque<Call> openCalls = new ArrayDeque<>();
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
        String reason = closeReason;
        if (reason != null) {
            loop.execute(() -> callback.accept(protocol.createFailure(request, reason)));
            return;
        }
        Call call = new Call(request, timeoutMs, callback);
        openCalls.add(call);
        call.restartTimeout();
        ByteBuf message = connection.allocateMessage(0);
        protocol.writeRequest(request, message);
        connection.send(message);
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
            for (Call call = openCalls.poll(); call != null; call = openCalls.poll()) {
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
                R response = protocol.readResponse(message, openCalls.element().request);
                for (Iterator<Call> calls = openCalls.iterator(); calls.hasNext(); ) {
                    Call call = calls.next();
                    if (protocol.isResponseTo(call.request, response)) {
                        calls.remove();
                        call.completeCall(response);
                        return;
                    }
                }
            }
            throw new MalformedDataException("A response matches none of the " + openCalls.size() + " open requests");
        }

        @Override
        public void onPartialMessage() {
            openCalls.forEach(Call::restartTimeout);
        }

        @Override
        public void onClosed(CloseCause cause) {
            failCalls("connection closed: " + cause);
        }
    }
}
