package io.runflat.replication.catalog;

import io.runflat.common.EventLoop;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.ClusterImage;
import io.runflat.replication.Shards;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Acknowledges a client's deletion in a tiered topic only once the catalog has it, so that no restore brings those
 * records back. The deletion itself does not wait. Thread-safe.
 */
public record DeletionExportingChannel(ControllerChannel controller, Shards shards, CatalogExporter exporter)
        implements ControllerChannel {
    private static final long POLL_INTERVAL_MS = 10;
    private static final Outcome NOT_EXPORTED = new Outcome(
            ControllerError.TIMED_OUT,
            "The deletion has taken effect, but has not reached the object store yet, so a restore could undo it");

    @Override
    public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
        controller.send(request, timeoutMs, callbackLoop, callback);
    }

    @Override
    @SuppressWarnings("unchecked") // Both requests have that response.
    public <R> void forward(
            ControllerRequest<R> request,
            RequestOrigin origin,
            long timeoutMs,
            EventLoop callbackLoop,
            Consumer<R> callback) {
        ClusterImage image = shards.getImage();
        List<Boolean> tieredFlags = listTopicIds(request).stream()
                .map(id -> image.topics().get(id))
                .map(topic -> topic != null && topic.config().isTiered())
                .toList();
        // The other half is for the later steps of the request.
        long deadlineMs = callbackLoop.getClock().getMonotonicMs() + timeoutMs / 2;
        Consumer<R> exportingCallback = response -> new ExportWait(
                        (Outcome.Response) response, tieredFlags, deadlineMs, callbackLoop, (Consumer<Outcome.Response>)
                                callback)
                .start();
        controller.forward(
                request, origin, timeoutMs, callbackLoop, tieredFlags.contains(true) ? exportingCallback : callback);
    }

    @Override
    public void requestLease() {
        controller.requestLease();
    }

    private static List<TopicId> listTopicIds(ControllerRequest<?> request) {
        return switch (request) {
            case DeleteTopicsRequest topics -> topics.topicIds();
            case DeleteRecordsRequest records ->
                records.deletions().stream()
                        .map(deletion -> deletion.partitionId().topicId())
                        .toList();
            default -> List.of();
        };
    }

    /** Runs on the callback's loop. */
    private final class ExportWait {
        private final Outcome.Response response;
        private final Outcome.Response timeoutResponse;
        private final long deadlineMs;
        private final EventLoop loop;
        private final Consumer<Outcome.Response> callback;

        ExportWait(
                Outcome.Response response,
                List<Boolean> tieredFlags,
                long deadlineMs,
                EventLoop loop,
                Consumer<Outcome.Response> callback) {
            List<Outcome> outcomes = response.outcomes();
            this.response = response;
            this.timeoutResponse = new Outcome.Response(IntStream.range(0, outcomes.size())
                    .mapToObj(index ->
                            tieredFlags.get(index) && outcomes.get(index).isSuccess()
                                    ? NOT_EXPORTED
                                    : outcomes.get(index))
                    .toList());
            this.deadlineMs = deadlineMs;
            this.loop = loop;
            this.callback = callback;
        }

        /** After a new lease, the broker's image has the deletion. */
        void start() {
            if (response.equals(timeoutResponse)) {
                callback.accept(response);
                return;
            }
            long responseNanos = loop.getClock().getMonotonicNanos();
            controller.requestLease();
            waitUntil(
                    () -> shards.hasLeaseFromAfter(responseNanos),
                    () -> waitUntil(exporter.requestTopicExport(), () -> callback.accept(response)));
        }

        private void waitUntil(BooleanSupplier condition, Runnable nextStep) {
            if (condition.getAsBoolean()) {
                nextStep.run();
            } else if (loop.getClock().getMonotonicMs() >= deadlineMs) {
                callback.accept(timeoutResponse);
            } else {
                loop.scheduleMs(POLL_INTERVAL_MS, () -> waitUntil(condition, nextStep));
            }
        }
    }
}
