package io.runflat.lifecycle;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.HealthReport;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.lifecycle.ControllerLocator.Selection;
import io.runflat.transport.Transport;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether large messages, such as a batch of proposals, reach the active controller. The probes are padded
 * heartbeats without a broker status. They have their own connection, so a lost one blocks no lease. Belongs to the
 * control loop.
 */
final class ControllerProber implements ControllerLink.Listener {
    private static final long PROBE_INTERVAL_MS = 1_000;
    private static final long MIN_REPORTED_AGE_MS = 1_000;
    private static final Heartbeat PROBE = new Heartbeat(0, 0, null, 0, null, PeerLink.PADDING, null);

    private final ControllerLocator locator;
    private final EventLoop loop;
    private final Transport transport;
    private @Nullable Selection selection;
    private @Nullable ControllerLink link;
    private boolean probeInFlight;

    /** The time since the first pending probe was due, on any connection. Negative until the next probe is due. */
    private long probeAgeMs;

    ControllerProber(ControllerLocator locator, EventLoop loop, Transport transport) {
        this.locator = locator;
        this.loop = loop;
        this.transport = transport;
    }

    /** See {@link HealthReport#controllerProbeAgeMs}. */
    @Nullable
    Long getReportedAgeMs() {
        return probeAgeMs < MIN_REPORTED_AGE_MS ? null : probeAgeMs;
    }

    /** Called every {@link ControllerLink#TICK_MS}. */
    void handleTick() {
        if (!Objects.equals(selection, locator.getSelection())) {
            close();
            selection = locator.getSelection();
            if (selection != null) {
                link = new ControllerLink(transport, loop, selection::endpoint, ControllerServices.HEARTBEATS, this);
            }
        }
        if (link == null) {
            return;
        }
        link.handleTick();
        if (locator.isActiveControllerResponsive()) {
            probeAgeMs += ControllerLink.TICK_MS;
        }
        if (probeAgeMs >= 0 && !probeInFlight && link.isWritable()) {
            probeInFlight = true;
            link.sendMessage(Heartbeat.CODEC, PROBE);
        }
    }

    void close() {
        if (link != null) {
            link.disconnect();
            link = null;
        }
    }

    @Override
    public void onConnected() {}

    @Override
    public void onMessage(ByteBuf message) {
        probeInFlight = false;
        probeAgeMs = -PROBE_INTERVAL_MS;
    }

    @Override
    public void onDisconnected() {
        probeInFlight = false;
    }
}
