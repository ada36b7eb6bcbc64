package io.runflat.testkit.network;

import io.runflat.common.Endpoint;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.transport.ProtocolVersions;
import io.runflat.transport.Transport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Behaves like TCP between nodes, each identified by its endpoint. A connection keeps its order, while different
 * connections overtake each other. A blocked link holds messages and delivers them once it is unblocked.
 */
public final class SimulatedNetwork {
    /** The minimum of Linux. */
    private static final long RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;

    private record Slowdown(long delayNanos, double lossProbability) {}

    private record Link(Endpoint source, Endpoint destination) {}

    private final SimulationScheduler scheduler;
    private int protocolVersion = ProtocolVersions.SUPPORTED.highest();
    private final RandomGenerator random;
    private final Map<Endpoint, SimulatedTransport> transports = new HashMap<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<Link> linksWithoutNewConnections = new HashSet<>();
    private final Set<Link> refusingLinks = new HashSet<>();
    private final Map<Link, Integer> maxMessageSizes = new HashMap<>();
    private final Set<SimulatedConnection> blockedSenders = new LinkedHashSet<>();
    private long minDelayNanos = 50_000;
    private long maxDelayNanos = 500_000;
    private double spikeProbability;
    private long maxSpikeNanos;
    private final Map<Endpoint, Slowdown> slowdowns = new HashMap<>();
    private final Map<Endpoint, Integer> connectionRates = new HashMap<>();
    private int writabilityLimit = 1024 * 1024;

    public SimulatedNetwork(SimulationScheduler scheduler) {
        this.scheduler = scheduler;
        this.random = scheduler.createRandom();
    }

    /** Listens at {@code endpoint} until {@code process} terminates. */
    public Transport createTransport(SimulatedProcess process, Endpoint endpoint) {
        SimulatedTransport transport = new SimulatedTransport(this, process, endpoint);
        SimulatedTransport previous = transports.put(endpoint, transport);
        if (previous != null && previous.getProcess().isRunning()) {
            throw new IllegalStateException("Endpoint " + endpoint + " is in use by " + previous.getProcess());
        }
        resumeBlockedSenders();
        return transport;
    }

    /** Sets the one-way delay; the default is 50 to 500 microseconds. Both bounds are inclusive. */
    public void setDelayNanos(long minNanos, long maxNanos) {
        minDelayNanos = minNanos;
        maxDelayNanos = maxNanos;
    }

    /** Adds up to {@code maxNanos} to the delay of a message with {@code probability}, like a retransmission. */
    public void setDelaySpikes(double probability, long maxNanos) {
        spikeProbability = probability;
        maxSpikeNanos = maxNanos;
    }

    /** Applies to all connections, so call it while no message is in transit. */
    public void setProtocolVersion(int version) {
        protocolVersion = version;
    }

    int getProtocolVersion() {
        return protocolVersion;
    }

    /** Delays all that {@code source} sends, and with {@code lossProbability} by a retransmission timeout more. */
    public void setSlowdown(Endpoint source, long delayNanos, double lossProbability) {
        slowdowns.put(source, new Slowdown(delayNanos, lossProbability));
    }

    /** Each connection of {@code source} sends at most {@code bytesPerSecond}, so a large message arrives in parts. */
    public void setConnectionRate(Endpoint source, int bytesPerSecond) {
        connectionRates.put(source, bytesPerSecond);
    }

    public void clearSlowdowns() {
        slowdowns.clear();
    }

    /** A connection is not writable while its peer has not processed more than {@code byteCount} bytes. */
    public void setWritabilityLimit(int byteCount) {
        writabilityLimit = byteCount;
    }

    /** Blocks one direction. */
    public void blockLink(Endpoint source, Endpoint destination) {
        blockedLinks.add(new Link(source, destination));
    }

    /** Like an MTU mismatch: until {@link #unblockAllLinks}, a message above {@code maxBytes} blocks its connection. */
    public void blockLargeMessages(Endpoint source, Endpoint destination, int maxBytes) {
        maxMessageSizes.put(new Link(source, destination), maxBytes);
    }

    /** Like a stateful firewall: until {@link #unblockAllLinks}, drops the connection attempts of {@code source}. */
    public void blockNewConnections(Endpoint source, Endpoint destination) {
        linksWithoutNewConnections.add(new Link(source, destination));
    }

    /** Like a firewall that rejects: until the link is unblocked, {@code destination} seems to have no process. */
    public void refuseNewConnections(Endpoint source, Endpoint destination) {
        refusingLinks.add(new Link(source, destination));
    }

    public void unblockLink(Endpoint source, Endpoint destination) {
        refusingLinks.remove(new Link(source, destination));
        blockedLinks.remove(new Link(source, destination));
        resumeBlockedSenders();
    }

    public void unblockAllLinks() {
        blockedLinks.clear();
        refusingLinks.clear();
        maxMessageSizes.clear();
        linksWithoutNewConnections.clear();
        resumeBlockedSenders();
    }

    /** Resets each connection of {@code endpoint} with {@code probability}. Messages in flight may be lost. */
    public void resetConnections(Endpoint endpoint, double probability) {
        SimulatedTransport transport = transports.get(endpoint);
        if (transport != null) {
            for (SimulatedConnection connection : transport.getConnections()) {
                if (random.nextDouble() < probability) {
                    connection.reset();
                }
            }
        }
    }

    /** Returns false if the link is blocked or {@code destination} has no power. */
    public int countConnections(Endpoint endpoint) {
        SimulatedTransport transport = transports.get(endpoint);
        return transport == null ? 0 : transport.getConnections().size();
    }

    public boolean isReachable(Endpoint source, Endpoint destination) {
        SimulatedTransport transport = transports.get(destination);
        return (transport == null || transport.hasPower())
                && (blockedLinks.isEmpty() || !blockedLinks.contains(new Link(source, destination)));
    }

    boolean canConnect(Endpoint source, Endpoint destination) {
        return !linksWithoutNewConnections.contains(new Link(source, destination));
    }

    boolean refusesConnections(Endpoint source, Endpoint destination) {
        return refusingLinks.contains(new Link(source, destination));
    }

    boolean canDeliver(Endpoint source, Endpoint destination, int sizeBytes) {
        return isReachable(source, destination)
                && (maxMessageSizes.isEmpty()
                        || sizeBytes <= maxMessageSizes.getOrDefault(new Link(source, destination), sizeBytes));
    }

    long drawDelayNanos(Endpoint source) {
        Slowdown slowdown = slowdowns.get(source);
        if (slowdown == null) {
            return drawDelayNanos();
        }
        boolean isLost = random.nextDouble() < slowdown.lossProbability();
        return drawDelayNanos() + slowdown.delayNanos() + (isLost ? RETRANSMISSION_TIMEOUT_NANOS : 0);
    }

    /** Draws a one-way delay from the configured distribution. */
    public long drawDelayNanos() {
        long delayNanos = random.nextLong(minDelayNanos, maxDelayNanos + 1);
        return random.nextDouble() < spikeProbability ? delayNanos + random.nextLong(maxSpikeNanos + 1) : delayNanos;
    }

    SimulationScheduler getScheduler() {
        return scheduler;
    }

    RandomGenerator getRandom() {
        return random;
    }

    @Nullable
    Integer findConnectionRate(Endpoint source) {
        return connectionRates.get(source);
    }

    int getWritabilityLimit() {
        return writabilityLimit;
    }

    @Nullable
    SimulatedTransport findRunningTransport(Endpoint endpoint) {
        SimulatedTransport transport = transports.get(endpoint);
        return transport != null && transport.getProcess().isRunning() ? transport : null;
    }

    void addBlockedSender(SimulatedConnection sender) {
        blockedSenders.add(sender);
    }

    private void resumeBlockedSenders() {
        List<SimulatedConnection> senders = List.copyOf(blockedSenders);
        blockedSenders.clear();
        senders.forEach(sender -> scheduler.scheduleNanos(drawDelayNanos(), sender::deliverPackets));
    }
}
