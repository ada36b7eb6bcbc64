package io.runflat.kafka.network;

import io.runflat.common.CodeProbes;
import io.runflat.kafka.network.ResponseEncoder.MeasuredBody;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.ApiMessage;

/** Sends one response other than Produce or Fetch: at once if it is small, and otherwise when its memory pool permits. */
final class ResponseAdmission {
    /** The heap of a response's objects and serialization cache, per encoded byte. */
    private static final int RESPONSE_HEAP_FACTOR = 4;

    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    private final InFlightRequest request;
    private final ClientConnection connection;

    ResponseAdmission(InFlightRequest request) {
        this.request = request;
        this.connection = request.getConnection();
    }

    /** {@code sendCopy} copies an encoded body of {@code sizeBytes} into the response. */
    void admitEncodedResponse(int sizeBytes, Runnable sendCopy) {
        if (sizeBytes <= ResponseQueue.MAX_SMALL_RESPONSE_BYTES) {
            sendCopy.run();
        } else if (hasResponseMemory() || request.tryReserveHeap(sizeBytes)) {
            Executor flow = connection
                    .getWorkers()
                    .createBackgroundFlow(connection.getShard().getIndex());
            runWithResponseMemory(flow, new MemoryWait(), () -> {
                sendCopy.run();
                // Writing in this task makes the write count toward the flow's share of the loop.
                connection.getResponseQueue().writeResponses();
            });
        } else {
            refuseResponse(sizeBytes);
        }
    }

    /** A large response is encoded on a worker and only while its pool is not exhausted, which bounds the excess. */
    void admitResponse(MeasuredBody body) {
        int sizeBytes = body.size().totalSize();
        if (sizeBytes < 0 || sizeBytes > MAX_RESPONSE_BYTES) {
            request.closeConnection("the response to " + request + " exceeds " + MAX_RESPONSE_BYTES + " bytes");
        } else if (sizeBytes <= ResponseQueue.MAX_SMALL_RESPONSE_BYTES
                || (request.isOnWorker() && hasResponseMemory())) {
            request.encodeBody(body, 0, null);
        } else if (request.tryReserveHeap((long) RESPONSE_HEAP_FACTOR * sizeBytes)) {
            // The serialization cache has a copy of every string, so it is not kept during the wait.
            ApiMessage response = body.body();
            runWithResponseMemory(
                    connection.getWorkerFlow(), new MemoryWait(), () -> request.encodeResponse(response, 0, null));
        } else {
            refuseResponse(sizeBytes);
        }
    }

    private void refuseResponse(int sizeBytes) {
        request.closeConnection("the memory pool " + request.getRequestClass().getHeapPool()
                + " cannot hold a response of " + sizeBytes + " bytes to " + request);
    }

    private void runWithResponseMemory(Executor flow, MemoryWait wait, Runnable step) {
        flow.execute(() -> {
            if (!connection.getChannel().isOpen()) {
                request.omitResponse();
            } else if (hasResponseMemory()) {
                request.runStep(step);
            } else if (wait.hasTimedOut()) {
                request.closeConnection("the response to " + request + " waited " + MemoryWait.TIMEOUT_MS
                        + " ms for the memory pool " + request.getRequestClass().getResponsePool());
            } else {
                CodeProbes.recordHit("kafka.response_memory_exhausted");
                request.getLoop().scheduleMs(wait.takeDelayMs(), () -> runWithResponseMemory(flow, wait, step));
            }
        });
    }

    private boolean hasResponseMemory() {
        return !connection
                .getMemory()
                .getBudget(request.getRequestClass().getResponsePool())
                .isExhausted();
    }
}
