package io.runflat.lifecycle;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.HealthReport;
import io.runflat.control.protocol.PeerProbe;
import io.runflat.metadata.BrokerInfo;
import io.runflat.transport.Transport;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Probes one incarnation of a peer. Only one probe is in flight, so a lost packet costs a retransmission timeout, and
 * loss shows as delay. Time is counted in ticks, so a pause of this process is not the peer's idle time. Belongs to the
 * control loop, except where noted.
 */
final class PeerLink implements ControllerLink.Listener {
    private static final long UNREACHABLE_IDLE_TIME_MS = 700;

    /** Covers a host name lookup and a TLS handshake in a JVM that has just started. */
    private static final long FIRST_RESPONSE_TIMEOUT_MS = 3_000;

    /** Fills a jumbo frame, so a link with an MTU mismatch drops it, and fits into TCP's initial window. */
    static final byte[] PADDING = new byte[9_000];

    /**
     * Half of the controller's confirmation time, so that it knows all broken links of a broker when it selects one.
     */
    private static final long PADDING_INTERVAL_MS = 300;

    private final int localBrokerId;
    private final long formationId;
    private final BrokerInfo peer;
    private final String clockName;
    private final EventLoop loop;
    private final WallClocks wallClocks;
    private final ControllerLink link;
    private final ProbeRate rate;
    private final LongSupplier lateThresholdMs;
    private final LateProbeWindow lateProbes;
    private boolean probeInFlight;
    private long sendTimeMs;
    private boolean awaitingResponse = true;
    private long remainingIdleTimeMs = FIRST_RESPONSE_TIMEOUT_MS;
    private long fencedVersion = -1;

    /** Only the response to a padded probe resets this, so an unpadded one on a new connection hides no fault. */
    private long remainingUnpaddedMs;

    private boolean lastProbePadded;
    private boolean connectionResponded;

    PeerLink(
            int localBrokerId,
            long formationId,
            BrokerInfo peer,
            EventLoop loop,
            Transport transport,
            WallClocks wallClocks,
            ProbeRate rate,
            LongSupplier lateThresholdMs) {
        this.rate = rate;
        this.localBrokerId = localBrokerId;
        this.formationId = formationId;
        this.peer = peer;
        this.clockName = "broker-" + peer.id();
        this.loop = loop;
        this.wallClocks = wallClocks;
        this.lateThresholdMs = lateThresholdMs;
        this.lateProbes = new LateProbeWindow(loop.getClock().getMonotonicMs());
        this.link = new ControllerLink(transport, loop, peer::internalEndpoint, ControllerServices.PEER_PROBES, this);
        link.connect();
    }

    long getPeerEpoch() {
        return peer.epoch();
    }

    boolean isUnreachable() {
        return remainingIdleTimeMs <= 0;
    }

    /** Returns whether the peer has reported this broker as fenced in metadata at or after {@code version}. */
    boolean hasReportedFencingSince(long version) {
        return fencedVersion >= version;
    }

    /** Thread-safe. */
    HealthReport.Peer createReport() {
        return new HealthReport.Peer(
                peer.id(),
                isUnreachable(),
                lateProbes.computeLateTime(loop.getClock().getMonotonicMs()));
    }

    void sendProbe() {
        awaitingResponse = true;
        if (!probeInFlight && link.isWritable()) {
            probeInFlight = true;
            sendTimeMs = loop.getClock().getMonotonicMs();
            lastProbePadded = remainingUnpaddedMs <= 0;
            link.sendMessage(
                    PeerProbe.CODEC,
                    new PeerProbe(
                            localBrokerId,
                            loop.getClock().getMonotonicNanos(),
                            lastProbePadded ? PADDING : null,
                            rate.hasSeenDelay()));
        }
    }

    /** Called every {@link ControllerLink#TICK_MS}. */
    void handleTick() {
        link.handleTick();
        remainingUnpaddedMs -= ControllerLink.TICK_MS;
        if (awaitingResponse) {
            remainingIdleTimeMs -= ControllerLink.TICK_MS;
            if (!isUnreachable() && loop.getClock().getMonotonicMs() - sendTimeMs > lateThresholdMs.getAsLong()) {
                rate.recordDelay();
            }
        }
    }

    /** Replaces a working connection to {@code endpoint}, so that the peer is unreachable until a new one works. */
    void handleConnectFailure(Endpoint endpoint) {
        if (connectionResponded && !isUnreachable() && endpoint.equals(peer.internalEndpoint())) {
            remainingIdleTimeMs = FIRST_RESPONSE_TIMEOUT_MS;
            link.disconnect();
        }
    }

    void close() {
        link.disconnect();
    }

    @Override
    public void onConnected() {
        sendProbe();
    }

    @Override
    public void onMessage(ByteBuf message) {
        PeerProbe.Response response = PeerProbe.Response.CODEC.decode(message);
        if (response.formationId() != formationId || response.brokerId() != peer.id()) {
            // Another node has taken over the address. The idle time timeout reconnects.
            return;
        }
        probeInFlight = false;
        awaitingResponse = false;
        connectionResponded = true;
        if (lastProbePadded) {
            remainingUnpaddedMs = PADDING_INTERVAL_MS;
        }
        remainingIdleTimeMs = UNREACHABLE_IDLE_TIME_MS;
        fencedVersion = response.senderFenced() ? response.metadataVersion() : -1;
        long roundTripNanos = loop.getClock().getMonotonicNanos() - response.requestTimeNanos();
        boolean isLate = roundTripNanos > TimeUnit.MILLISECONDS.toNanos(lateThresholdMs.getAsLong());
        lateProbes.addResponse(loop.getClock().getMonotonicMs(), TimeUnit.NANOSECONDS.toMillis(roundTripNanos), isLate);
        if (isLate) {
            rate.recordDelay();
        }
        wallClocks.addReading(clockName, response.wallClockMs(), response.requestTimeNanos());
    }

    @Override
    public void onDisconnected() {
        connectionResponded = false;
        probeInFlight = false;
    }
}
