package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.common.Endpoint;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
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

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final FaultTimer timer;
    private final RandomGenerator random;
    private final List<Endpoint> endpoints;
    private final List<SimulatedBroker> brokers;

    NetworkFaults(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.timer = timer;
        this.brokers = cluster.getBrokers();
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
        Endpoint broker = endpoints.get(random.nextInt(brokers.size()));
        return blockLinks(List.of(broker), endpoints.subList(brokers.size(), endpoints.size()), true);
    }

    /** Returns the action that ends the fault. */
    Runnable separateBrokers(SimulatedBroker first, SimulatedBroker second) {
        return blockLinks(List.of(first.getEndpoint()), List.of(second.getEndpoint()), true);
    }

    /** Separates {@code group} from all other nodes. Returns the action that ends the fault. */
    Runnable isolateBrokers(List<SimulatedBroker> group) {
        List<Endpoint> isolated =
                group.stream().map(SimulatedBroker::getEndpoint).toList();
        return blockLinks(
                isolated,
                endpoints.stream()
                        .filter(endpoint -> !isolated.contains(endpoint))
                        .toList(),
                true);
    }

    void delayMessages() {
        double probability = random.nextDouble(0.01, 0.3);
        int maxDelayMs = Randomness.drawLogUniform(random, 5, 1_000);
        LOG.info("Delaying messages by up to {} ms with probability {}", maxDelayMs, probability);
        cluster.setDelaySpikes(probability, maxDelayMs);
        timer.scheduleEnd(() -> cluster.setDelaySpikes(0, 0));
    }

    /** Half of the slowdowns last until the end of the faults, which is long enough for a demotion. */
    void slowDownRandomBroker() {
        slowDownBrokers(List.of(Randomness.pickElement(random, brokers)));
        if (random.nextBoolean()) {
            timer.scheduleEnd(network::clearSlowdowns);
        }
    }

    /** Gives {@code slowBrokers} the same delay, loss or both, until the end of the faults. */
    void slowDownBrokers(List<SimulatedBroker> slowBrokers) {
        int delayMs = random.nextInt(3) == 0 ? 0 : Randomness.drawLogUniform(random, 40, 150);
        double lossProbability = delayMs == 0 || random.nextBoolean() ? random.nextDouble(0.03, 0.06) : 0;
        LOG.info("Slowing down {} by {} ms with a loss probability of {}", slowBrokers, delayMs, lossProbability);
        slowBrokers.forEach(broker -> network.setSlowdown(broker.getEndpoint(), delayMs * 1_000_000L, lossProbability));
        timer.runAtEndOfFaults(network::clearSlowdowns);
    }

    /** In one of three cases, a firewall then rejects a broker, which is fenced and replaced during its leases. */
    void resetConnections() {
        if (random.nextInt(3) == 0) {
            List<Endpoint> broker =
                    List.of(Randomness.pickElement(random, brokers).getEndpoint());
            LOG.info("Refusing connections between {} and the other nodes", broker);
            CodeProbes.recordHit("fault.broker_behind_firewall");
            forEachLink(broker, endpoints, true, network::refuseNewConnections);
            resetConnections(broker.getFirst(), 1);
            timer.scheduleEnd(() -> forEachLink(broker, endpoints, true, network::unblockLink));
            return;
        }
        resetConnections(Randomness.pickElement(random, endpoints), random.nextBoolean() ? 1 : 0.3);
    }

    void resetConnections(Endpoint endpoint, double probability) {
        LOG.info("Resetting connections of {}", endpoint);
        network.resetConnections(endpoint, probability);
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
