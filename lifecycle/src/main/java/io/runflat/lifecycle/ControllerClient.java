package io.runflat.lifecycle;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.control.ordering.ChangeHistory;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerMessage;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a request connection to the active controller. A request waits while there is none, and is resent only after
 * {@code NOT_CONTROLLER}. The public methods are thread-safe; all state belongs to one event loop.
 */
public final class ControllerClient implements ControllerChannel {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerClient.class);
    private static final long PING_INTERVAL_MS = 500;
    private static final int MAX_PENDING_CALLS = 10_000;

    /** A call with a timeout above this may occupy the controller's loop for longer than the link's idle timeout. */
    private static final long MAX_SHORT_TIMEOUT_MS = 5_000;

    private final EventLoop loop;
    private final Transport transport;
    private final ClusterMember member;
    private final ControllerLocator locator;
    private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
    private @Nullable ControllerLink link;
    private ControllerLocator.@Nullable Selection linkSelection;
    private @Nullable ScheduledTask tickTask;
    private long nextCorrelationId;
    private long pingAgeMs;
    private int fragmentBytes;
    private boolean closed;

    public ControllerClient(
            SortedMap<Integer, Endpoint> controllers, EventLoop loop, Transport transport, ClusterMember member) {
        this.loop = loop;
        this.transport = transport;
        this.member = member;
        this.locator = new ControllerLocator(
                controllers, loop, transport, member, this::createHeartbeat, this::switchController);
    }

    private Heartbeat createHeartbeat() {
        return fragmentBytes == 0
                ? member.createHeartbeat()
                : member.createHeartbeat().withFragmentBytes(fragmentBytes);
    }

    public void start() {
        loop.execute(() -> {
            if (!closed) {
                tickTask = loop.schedulePeriodic(ControllerLink.TICK_MS, this::handleTick);
                locator.start();
            }
        });
    }

    /** Pending and later requests fail with {@code TIMED_OUT}. */
    public void close() {
        loop.execute(() -> {
            closed = true;
            if (tickTask != null) {
                tickTask.cancel();
            }
            locator.close();
            List.copyOf(calls.values()).forEach(call -> call.failCall(ControllerError.TIMED_OUT));
        });
    }

    /** Returns -1 while no controller is known to be active. */
    public int getActiveControllerId() {
        return locator.getActiveControllerId();
    }

    ControllerLocator getLocator() {
        return locator;
    }

    @Override
    public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
        startCall(request, null, timeoutMs, callbackLoop, callback);
    }

    @Override
    public <R> void forward(
            ControllerRequest<R> request,
            RequestOrigin origin,
            long timeoutMs,
            EventLoop callbackLoop,
            Consumer<R> callback) {
        startCall(request, origin, timeoutMs, callbackLoop, callback);
    }

    @Override
    public void requestLease() {
        loop.execute(this::scheduleExtraHeartbeat);
    }

    private <R> void startCall(
            ControllerRequest<R> request,
            @Nullable RequestOrigin origin,
            long timeoutMs,
            EventLoop callbackLoop,
            Consumer<R> callback) {
        loop.execute(() -> {
            Call<R> call = new Call<>(
                    request, origin, timeoutMs, response -> callbackLoop.execute(() -> callback.accept(response)));
            if (closed || calls.size() >= MAX_PENDING_CALLS) {
                call.failCall(closed ? ControllerError.TIMED_OUT : ControllerError.THROTTLING_QUOTA_EXCEEDED);
                return;
            }
            calls.put(call.correlationId, call);
            call.isLong = timeoutMs > MAX_SHORT_TIMEOUT_MS;
            call.scheduleTimeout(0);
            sendCall(call);
        });
    }

    /** Call on the loop. */
    public void scheduleExtraHeartbeat() {
        locator.scheduleExtraHeartbeat();
    }

    private void handleTick() {
        member.onTick();
        locator.handleTick();
        if (link != null && locator.getSelection() == null) {
            switchController();
        }
        // If the controller answers no heartbeats either, the call may be occupying its loop, and the link has not
        // failed.
        if (link != null && (locator.isActiveControllerResponsive() || !hasLongCallInFlight())) {
            pingAgeMs += ControllerLink.TICK_MS;
            if (pingAgeMs >= PING_INTERVAL_MS) {
                pingAgeMs = 0;
                sendMessage(new ClientMessage.Ping());
            }
            link.handleTick();
        }
        sendCalls();
    }

    private void sendCalls() {
        List.copyOf(calls.values()).forEach(this::sendCall);
    }

    private boolean hasLongCallInFlight() {
        return calls.values().stream().anyMatch(call -> call.inFlight && call.isLong);
    }

    /** Keeps the link for a long call until that ends or another controller is active. */
    private void switchController() {
        ControllerLocator.Selection selection = locator.getSelection();
        if (!closed && (selection == null || selection.equals(linkSelection)) && hasLongCallInFlight()) {
            CodeProbes.recordHit("controller.link_kept_for_long_call");
            return;
        }
        if (link != null) {
            link.disconnect();
            link = null;
        }
        linkSelection = selection;
        if (selection != null) {
            LOG.info("Controller {} at {} is active", selection.nodeId(), selection.endpoint());
            link = new ControllerLink(
                    transport, loop, selection::endpoint, ControllerServices.REQUESTS, new LinkListener());
            link.connect();
        }
    }

    private void sendCall(Call<?> call) {
        ControllerLocator.Selection selection = locator.getSelection();
        if (call.inFlight || call.confirmationPoll != null) {
            return;
        }
        RequestOrigin origin = call.origin;
        if (origin != null
                && (!origin.isConnected().getAsBoolean()
                        || member.wasFencedSince(origin.arrival().earliestNanos()))) {
            call.failCall(ControllerError.NOT_CONTROLLER);
        } else if (selection != null
                && link != null
                && link.isWritable()
                && (origin == null || admitCall(call, origin))) {
            call.inFlight = true;
            sendMessage(new ClientMessage.Request(
                    call.correlationId,
                    selection.formationId(),
                    member.getKnownVersion(),
                    call.request,
                    origin == null ? null : computeAge(origin),
                    origin == null ? null : origin.caller()));
        }
    }

    /** Precedes each send: the controller asks for a resend if it has a conflicting change that this has not seen. */
    private boolean admitCall(Call<?> call, RequestOrigin origin) {
        ChangeHistory.Decision decision = member.decideRequest(call.request, origin);
        if (decision == ChangeHistory.Decision.REJECT) {
            call.failCall(ControllerError.NOT_CONTROLLER);
        } else if (decision == ChangeHistory.Decision.AWAIT_CONFIRMATION) {
            // The broker's own wait for a close must not use up a short timeout.
            long closeDelayNanos =
                    origin.getCloseDeadlineNanos() - loop.getClock().getMonotonicNanos();
            if (closeDelayNanos > 0) {
                call.scheduleTimeout(TimeUnit.NANOSECONDS.toMillis(closeDelayNanos));
            }
            awaitConfirmation(call, origin);
        }
        return decision == ChangeHistory.Decision.APPLY;
    }

    private void awaitConfirmation(Call<?> call, RequestOrigin origin) {
        call.confirmationPoll = loop.scheduleMs(RequestOrigin.CONFIRMATION_POLL_MS, () -> {
            call.confirmationPoll = null;
            if (origin.confirmClient(loop.getClock().getMonotonicNanos())
                    || !origin.isConnected().getAsBoolean()) {
                sendCall(call);
            } else {
                awaitConfirmation(call, origin);
            }
        });
    }

    private ClientMessage.RequestAge computeAge(RequestOrigin origin) {
        ArrivalInterval arrival = origin.arrival();
        return new ClientMessage.RequestAge(
                getAgeMs(arrival.latestNanos()),
                getAgeMs(arrival.earliestNanos()),
                origin.connectionId(),
                /* sendTimeMs= */ null,
                /* laterChangeTerm= */ null);
    }

    private int getAgeMs(long timeNanos) {
        long ageNanos = loop.getClock().getMonotonicNanos() - timeNanos;
        return Math.clamp(TimeUnit.NANOSECONDS.toMillis(ageNanos), 0, Integer.MAX_VALUE);
    }

    private void sendMessage(ClientMessage message) {
        if (link != null) {
            link.sendMessage(ClientMessage.CODEC, message);
        }
    }

    private void handleFailure(Call<?> call, ControllerError error) {
        if (error == ControllerError.NOT_CONTROLLER) {
            call.inFlight = false;
        } else {
            call.failCall(error == ControllerError.SUPERSEDED ? ControllerError.NOT_CONTROLLER : error);
        }
    }

    private final class LinkListener implements ControllerLink.Listener {
        private final List<byte[]> fragments = new ArrayList<>();

        @Override
        public void onConnected() {

            ClientMessage.Subscription subscription = member.createSubscription();
            if (subscription != null) {
                sendMessage(subscription);
            }
            sendCalls();
        }

        @Override
        public void onMessage(ByteBuf message) {
            switch (ControllerMessage.CODEC.decode(message)) {
                case ControllerMessage.Response response ->
                    withCall(response.correlationId(), call -> call.decodeResponse(response.body()));
                case ControllerMessage.Failure failure ->
                    withCall(failure.correlationId(), call -> handleFailure(call, failure.error()));
                case ControllerMessage.ItemFragment fragment -> {
                    fragments.add(fragment.bytes());
                    fragmentBytes += fragment.bytes().length;
                    sendMessage(new ClientMessage.FragmentAcknowledgement());
                }
                case ControllerMessage.MetadataUpdate update -> member.onMetadataUpdate(joinFragments(update));
                case ControllerMessage.WitnessedVersion witnessed -> member.onWitnessedVersion(witnessed.version());
                case ControllerMessage.Pong _ -> {}
            }
        }

        private ControllerMessage.MetadataUpdate joinFragments(ControllerMessage.MetadataUpdate update) {
            if (fragments.isEmpty() || update.items().isEmpty()) {
                return update;
            }
            List<ControllerMessage.LogItem> items = new ArrayList<>(update.items());
            ByteBuffer joined =
                    ByteBuffer.allocate(fragmentBytes + items.getFirst().bytes().length);
            fragments.forEach(joined::put);
            items.set(
                    0,
                    items.getFirst()
                            .replaceBytes(joined.put(items.getFirst().bytes()).array()));
            fragments.clear();
            fragmentBytes = 0;
            return new ControllerMessage.MetadataUpdate(items);
        }

        /** Does nothing if the call has timed out. */
        private void withCall(long correlationId, Consumer<Call<?>> action) {
            Call<?> call = calls.get(correlationId);
            if (call != null) {
                action.accept(call);
            }
        }

        @Override
        public void onDisconnected() {
            fragments.clear();
            fragmentBytes = 0;
            calls.values().stream()
                    .filter(call -> call.inFlight)
                    .toList()
                    .forEach(call -> call.failCall(ControllerError.TIMED_OUT));
        }
    }

    private final class Call<R> {
        private final long correlationId = nextCorrelationId++;
        private final ControllerRequest<R> request;
        private final @Nullable RequestOrigin origin;
        private final long timeoutMs;
        private final Consumer<R> callback;
        private @Nullable ScheduledTask timeout;
        private @Nullable ScheduledTask confirmationPoll;
        private boolean inFlight;
        private boolean isLong;

        Call(ControllerRequest<R> request, @Nullable RequestOrigin origin, long timeoutMs, Consumer<R> callback) {
            this.request = request;
            this.origin = origin;
            this.timeoutMs = timeoutMs;
            this.callback = callback;
        }

        void scheduleTimeout(long startDelayMs) {
            if (timeout != null) {
                timeout.cancel();
            }
            timeout = loop.scheduleMs(startDelayMs + timeoutMs, () -> failCall(ControllerError.TIMED_OUT));
        }

        void decodeResponse(byte[] body) {
            completeCall(ControllerServices.getResponseCodec(request).decode(body));
        }

        void failCall(ControllerError error) {
            completeCall(request.createErrorResponse(error));
        }

        private void completeCall(R response) {
            calls.remove(correlationId);
            if (timeout != null) {
                timeout.cancel();
            }
            if (confirmationPoll != null) {
                confirmationPoll.cancel();
            }
            callback.accept(response);
        }
    }
}
