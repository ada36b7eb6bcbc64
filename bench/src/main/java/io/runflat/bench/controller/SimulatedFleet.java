package io.runflat.bench.controller;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.Endpoint;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.lifecycle.ClusterObserver;
import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.NettyTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/** The simulated brokers, and one observer that decodes the metadata for all of them. Used by one thread. */
final class SimulatedFleet implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    private final NettyEventLoop observerLoop = NettyEventLoop.start("observer");
    private final List<NettyEventLoop> brokerLoops =
            List.of(NettyEventLoop.start("brokers-0"), NettyEventLoop.start("brokers-1"));
    private final List<EmulatedBroker> brokers = new ArrayList<>();
    private final List<EmulatedBroker> stoppedBrokers = new ArrayList<>();
    private final SortedMap<Integer, Endpoint> controllers = new TreeMap<>();
    private final String clusterId;
    private final int brokerCount;
    private final ClusterObserver observer;

    SimulatedFleet(LocalCluster cluster, int brokerCount) {
        this.brokerCount = brokerCount;
        clusterId =
                ClusterLayout.loadLayout(cluster.getDirectory()).orElseThrow().clusterId();
        cluster.getControllerIds()
                .forEach(id -> controllers.put(
                        id, new Endpoint(Node.HOST, cluster.getNode(id).port())));
        observer =
                new ClusterObserver(controllers, observerLoop, new NettyTransport(clusterId, ByteBufAllocator.DEFAULT));
        observer.getClient().start();
    }

    ClusterImage getImage() {
        return observer.getImage();
    }

    int getActiveControllerId() {
        return observer.getClient().getActiveControllerId();
    }

    EmulatedBroker getFirstBroker() {
        return brokers.getFirst();
    }

    /** Starts a new incarnation of each broker. None may be running. */
    void startBrokers() {
        stoppedBrokers.forEach(EmulatedBroker::closeSockets);
        stoppedBrokers.clear();
        for (int id = 1; id <= brokerCount; id++) {
            brokers.add(new EmulatedBroker(id, clusterId, controllers, brokerLoops.get(id % brokerLoops.size())));
        }
        runOnAllBrokers("Registering the brokers", broker -> {
            BrokerInfo previous = getImage().brokers().get(broker.getId());
            return broker.registerBroker(previous == null ? RegisterBrokerRequest.NO_EPOCH : previous.epoch());
        });
        waitForImage(
                "all brokers unfenced",
                image -> image.brokers().size() == brokers.size()
                        && image.brokers().values().stream().noneMatch(BrokerInfo::fenced));
    }

    void crashBroker(int brokerId) {
        brokers.stream().filter(broker -> broker.getId() == brokerId).forEach(EmulatedBroker::closeSockets);
        brokers.removeIf(broker -> broker.getId() == brokerId);
    }

    void stopHeartbeats() {
        brokers.forEach(EmulatedBroker::stopHeartbeats);
        stoppedBrokers.addAll(brokers);
        brokers.clear();
    }

    <T> List<T> runOnAllBrokers(String description, Function<EmulatedBroker, CompletableFuture<T>> action) {
        return runOnAllBrokers(description, Duration.ZERO, action);
    }

    <T> List<T> runOnAllBrokers(
            String description, Duration expectedDuration, Function<EmulatedBroker, CompletableFuture<T>> action) {
        List<CompletableFuture<T>> results = brokers.stream().map(action).toList();
        return results.stream()
                .map(result -> Tasks.waitForResult(result, TIMEOUT.plus(expectedDuration), description))
                .toList();
    }

    /** Returns once every running broker has received metadata that satisfies {@code condition}. */
    void waitForImage(String description, Predicate<ClusterImage> condition) {
        waitUntil(description, () -> condition.test(getImage()));
        long version = getImage().version();
        waitUntil(description, () -> brokers.stream().allMatch(broker -> broker.getVersion() >= version));
    }

    void waitForCatchUp(int controllerId) {
        long version = getImage().version();
        waitUntil("controller " + controllerId + " at version " + version, () -> {
            ControllerStatus status = observer.findStatus(controllerId);
            return status != null && status.metadataVersion() >= version;
        });
    }

    @Override
    public void close() {
        brokerLoops.forEach(NettyEventLoop::close);
        observerLoop.close();
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        if (!Waits.waitUntil(TIMEOUT, POLL_INTERVAL, condition)) {
            throw new CommandException("Waited " + TIMEOUT.toSeconds() + " s for " + description);
        }
    }
}
