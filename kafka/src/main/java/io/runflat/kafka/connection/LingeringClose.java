package io.runflat.kafka.connection;

import io.netty.channel.socket.DuplexChannel;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.kafka.protocol.ClientSoftware;
import java.util.concurrent.CompletableFuture;

/**
 * Closes a producer's connection without duplicating or reordering its batches. It dispatches no further request,
 * writes the pending responses, and closes only the output. The client retries the requests that cross that close,
 * possibly in reverse order. So they are still read, and their batches without a producer ID are rejected, which
 * announces their order. Owned by the connection's loop.
 */
final class LingeringClose {
    /** A producer closes its end after one round trip, or after a pause of its JVM. The process waits for up to 5 s. */
    static final long TIMEOUT_MS = 4_000;

    /** kafka-python discards the responses that it reads together with the end of the stream. */
    private static final long LAST_RESPONSE_WAIT_MS = 100;

    /** Leaves half of {@link #TIMEOUT_MS} for the close of a client that stays. */
    private static final long DEPARTURE_TIMEOUT_MS = TIMEOUT_MS / 2;

    private static final long POLL_INTERVAL_MS = 10;

    private final ClientConnection connection;
    private final ResponseQueue responses;
    private final Runnable resumeListener;
    private final EventLoop loop;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private boolean awaitsDeparture;
    private boolean started;
    private long lastResponseTimeMs;

    /** {@code resumeListener} runs when {@link #blocksRequests} has become false. */
    LingeringClose(ClientConnection connection, ResponseQueue responses, Runnable resumeListener) {
        this.connection = connection;
        this.responses = responses;
        this.resumeListener = resumeListener;
        this.loop = connection.getShard().getLoop();
    }

    boolean isStarted() {
        return started;
    }

    /** Returns whether {@link #recordResponse} must be called for each response. */
    boolean needsResponseTimes() {
        return started || awaitsDeparture;
    }

    boolean blocksRequests() {
        return started && !connection.getActivity().isOutputClosed();
    }

    void recordResponse() {
        lastResponseTimeMs = loop.getClock().getMonotonicMs();
    }

    /** Idempotent. Completes once the connection is closed and all its requests have completed. */
    CompletableFuture<Void> start(boolean awaitsResponses) {
        if (!started) {
            started = true;
            if (awaitsResponses) {
                closeOutputWhenIdle();
            } else {
                closeOutput();
            }
        }
        return completion;
    }

    /**
     * Like {@link #start}, but serves the producer until it has left for the leaders of its partitions. librdkafka
     * would follow a leader hint ahead of a blocked request, and kafka-python may not have read the last response.
     */
    CompletableFuture<Void> startAfterDeparture() {
        awaitsDeparture = true;
        awaitDeparture(loop.getClock().getMonotonicMs() + DEPARTURE_TIMEOUT_MS);
        return completion;
    }

    private void awaitDeparture(long deadlineMs) {
        long nowMs = loop.getClock().getMonotonicMs();
        boolean isIdle = responses.isEmpty()
                && responses.getUnsentBytes() == 0
                && nowMs - lastResponseTimeMs >= LAST_RESPONSE_WAIT_MS;
        boolean closesItself = connection.getProducerSoftware().closesAtUnexpectedInput();
        if (started || nowMs >= deadlineMs || !connection.getChannel().isOpen() || (isIdle && !closesItself)) {
            var _ = start(true);
            return;
        }
        if (isIdle) {
            responses.writeFirstByte();
        }
        loop.scheduleMs(POLL_INTERVAL_MS, () -> awaitDeparture(deadlineMs));
    }

    private void closeOutputWhenIdle() {
        ClientSoftware software = ClientSoftware.getSoftware(connection.getChannel());
        boolean isIdle = responses.isEmpty()
                && responses.getUnsentBytes() == 0
                && (software == ClientSoftware.JAVA
                        || software == ClientSoftware.LIBRDKAFKA
                        || loop.getClock().getMonotonicMs() - lastResponseTimeMs >= LAST_RESPONSE_WAIT_MS);
        if (isIdle || !connection.getChannel().isOpen()) {
            closeOutput();
        } else {
            loop.scheduleMs(POLL_INTERVAL_MS, this::closeOutputWhenIdle);
        }
    }

    private void closeOutput() {
        if (!(connection.getChannel() instanceof DuplexChannel channel) || !channel.isOpen()) {
            var _ = connection.getChannel().close();
            completion.complete(null);
            return;
        }
        CodeProbes.recordHit("kafka.lingering_close");
        connection.getActivity().markOutputClosed();
        responses.discardOutput(() -> completion.complete(null));
        var _ = channel.shutdownOutput();
        loop.scheduleMs(TIMEOUT_MS, () -> {
            var _ = channel.close();
        });
        resumeListener.run();
    }
}
