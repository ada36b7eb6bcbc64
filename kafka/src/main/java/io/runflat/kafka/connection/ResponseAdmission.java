package io.runflat.kafka.connection;

import io.runflat.common.CodeProbes;
import io.runflat.kafka.codec.ResponseEncoder.MeasuredBody;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.memory.MemoryWait;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Sends one response other than Produce or Fetch: at once if it is small, and otherwise when its memory pool permits.
 */
final class ResponseAdmission {
    /** The heap of a response's objects and serialization cache, per encoded byte. */
    private static final int RESPONSE_HEAP_FACTOR = 4;

    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    /** A response of this size never waits, so {@code max.connections} bounds their sum. */
    private static final int MAX_TINY_RESPONSE_BYTES = 2048;

    /** Small responses may fill their pool up to this multiple of its limit. */
    private static final int SMALL_RESPONSE_LIMIT_FACTOR = 3;

    private final ClientConnection connection;
    private final Responder responder;

    ResponseAdmission(ClientConnection connection, Responder responder) {
        this.connection = connection;
        this.responder = responder;
    }

    void admitEncodedResponse(byte[] body) {
        int sizeBytes = body.length;
        if (isSentAtOnce(sizeBytes)) {
            responder.sendEncodedBody(body);
        } else if (hasResponseMemory() || responder.tryReserveHeap(sizeBytes)) {
            Executor flow = connection
                    .getWorkers()
                    .createBackgroundFlow(connection.getShard().getIndex());
            runWithResponseMemory(flow, new MemoryWait(), () -> {
                responder.sendEncodedBody(body);
                // Writing in this task makes the write count toward the flow's share of the loop.
                responder.writeResponses();
            });
        } else {
            rejectResponse(sizeBytes);
        }
    }

    /** A large response is encoded on a worker and only while its pool is not exhausted, which bounds the excess. */
    void admitResponse(ApiMessage response, boolean isOnWorker) {
        if (!connection.getChannel().isOpen()) {
            responder.omitResponse();
            return;
        }
        MeasuredBody body = responder.measureBody(response);
        if (body == null) {
            return;
        }
        int sizeBytes = body.sizeBytes();
        if (sizeBytes < 0 || sizeBytes > MAX_RESPONSE_BYTES) {
            responder.closeConnection("the response to " + responder + " exceeds " + MAX_RESPONSE_BYTES + " bytes");
        } else if (isSentAtOnce(sizeBytes) || (isOnWorker && hasResponseMemory())) {
            responder.writeBody(body, null);
        } else if (responder.tryReserveHeap((long) RESPONSE_HEAP_FACTOR * sizeBytes)) {
            // The serialization cache has a copy of every string, so it is not kept during the wait.
            runWithResponseMemory(
                    connection.getWorkerFlow(), new MemoryWait(), () -> responder.encodeResponse(response, null));
        } else {
            rejectResponse(sizeBytes);
        }
    }

    private void rejectResponse(int sizeBytes) {
        responder.closeConnection(
                "the memory pool " + responder.getRequestClass().getHeapPool() + " cannot hold a response of "
                        + sizeBytes + " bytes to " + responder);
    }

    private void runWithResponseMemory(Executor flow, MemoryWait wait, Runnable step) {
        flow.execute(() -> {
            if (!connection.getChannel().isOpen()) {
                responder.omitResponse();
            } else if (hasResponseMemory()) {
                responder.runStep(step);
            } else if (wait.hasTimedOut()) {
                responder.closeConnection(
                        "the response to " + responder + " waited " + MemoryWait.TIMEOUT_MS + " ms for the memory pool "
                                + responder.getRequestClass().getResponsePool());
            } else {
                CodeProbes.recordHit("kafka.response_memory_exhausted");
                connection
                        .getShard()
                        .getLoop()
                        .scheduleMs(wait.takeDelayMs(), () -> runWithResponseMemory(flow, wait, step));
            }
        });
    }

    private boolean isSentAtOnce(int sizeBytes) {
        return sizeBytes <= MAX_TINY_RESPONSE_BYTES
                || (sizeBytes <= ResponseQueue.MAX_SMALL_RESPONSE_BYTES
                        && !getResponseMemory().hasReachedMultiple(SMALL_RESPONSE_LIMIT_FACTOR));
    }

    private boolean hasResponseMemory() {
        return !getResponseMemory().isExhausted();
    }

    private ClientMemoryBudget getResponseMemory() {
        return connection.getMemory().getBudget(responder.getRequestClass().getResponsePool());
    }
}
