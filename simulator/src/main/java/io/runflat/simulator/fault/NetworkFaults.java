package io.runflat.simulator.fault;

import io.runflat.common.Endpoint;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedMachine;
import io.runflat.testkit.network.SimulatedNetwork;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Partitions, delays and resets between nodes. */
final class NetworkFaults {
    private static final Logger LOG = LoggerFactory.getLogger(NetworkFaults.class);

    private final SimulatedNetwork network;
    private final FaultTimer timer;
    private final RandomGenerator random;
    private final List<Endpoint> endpoints;
    private final int brokerCount;

    NetworkFaults(SimulatedCluster cluster, FaultTimer timer) {
        this.network = cluster.getNetwork();
        this.timer = timer;
        this.brokerCount = cluster.getBrokers().size();
        this.random = cluster.getScheduler().createRandom();
        this.endpoints = cluster.getMachines().stream()
                .map(SimulatedMachine::getEndpoint)
                .toList();
    }

    /** Separates two random sets of nodes in one or both directions. Nodes in neither set reach both. */
    void partitionNodes() {
        List<Endpoint> shuffled = Randomness.pickElements(random, endpoints, endpoints.size());
        int split = random.nextBoolean() ? 1 : random.nextInt(1, endpoints.size());
        int end = random.nextBoolean() ? endpoints.size() : random.nextInt(split, endpoints.size()) + 1;
        List<Endpoint> first = shuffled.subList(0, split);
        List<Endpoint> second = shuffled.subList(split, end);
        int directions = random.nextInt(4);
        if (directions != 0) {
            timer.scheduleEnd(blockLinks(first, second, directions != 1));
        } else {
            timer.scheduleEnd(blockLinks(second, first, false));
        }
    }

    /** Returns the action that ends the fault. */
    Runnable isolateBrokerFromControllers() {
        Endpoint broker = endpoints.get(random.nextInt(brokerCount));
        return blockLinks(List.of(broker), endpoints.subList(brokerCount, endpoints.size()), true);
    }

    void delayMessages() {
        double probability = random.nextDouble(0.01, 0.3);
        int maxDelayMs = Randomness.drawLogUniform(random, 5, 1_000);
        LOG.info("Delaying messages by up to {} ms with probability {}", maxDelayMs, probability);
        network.setDelaySpikes(probability, maxDelayMs * 1_000_000L);
        timer.scheduleEnd(() -> network.setDelaySpikes(0, 0));
    }

    void resetConnections() {
        Endpoint endpoint = Randomness.pickElement(random, endpoints);
        LOG.info("Resetting connections of {}", endpoint);
        network.resetConnections(endpoint, random.nextBoolean() ? 1 : 0.3);
    }

    /** Returns the action that unblocks the links. */
    private Runnable blockLinks(List<Endpoint> sources, List<Endpoint> destinations, boolean bidirectional) {
        String description = sources + (bidirectional ? " <-> " : " -> ") + destinations;
        Runnable unblock = () -> {
            LOG.info("Unblocking {}", description);
            forEachLink(sources, destinations, bidirectional, network::unblockLink);
        };
        LOG.info("Blocking {}", description);
        forEachLink(sources, destinations, bidirectional, network::blockLink);
        return unblock;
    }

    private static void forEachLink(
            List<Endpoint> sources,
            List<Endpoint> destinations,
            boolean bidirectional,
            BiConsumer<Endpoint, Endpoint> action) {
        for (Endpoint source : sources) {
            for (Endpoint destination : destinations) {
                action.accept(source, destination);
                if (bidirectional) {
                    action.accept(destination, source);
                }
            }
        }
    }
}
