package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedTier;
import io.runflat.testkit.store.SimulatedObjectStore;
import io.runflat.testkit.store.SimulatedObjectStore.Condition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Outages of the object store, and damaged objects that an operator later restores. They overlap the other faults. */
final class StoreFaults {
    private static final Logger LOG = LoggerFactory.getLogger(StoreFaults.class);
    private static final List<Condition> FAULTY_CONDITIONS =
            List.of(Condition.FLAKY, Condition.STALLED, Condition.DOWN);

    private final SimulatedCluster cluster;
    private final SimulatedTier tier;
    private final SimulatedObjectStore store;
    private final FaultTimer timer;
    private final RandomGenerator random;
    private final int meanIntervalMs;
    private boolean active = true;

    StoreFaults(SimulatedCluster cluster, SimulatedTier tier, FaultTimer timer) {
        this.cluster = cluster;
        this.tier = tier;
        this.store = tier.getStore();
        this.timer = timer;
        this.random = cluster.getScheduler().createRandom();
        this.meanIntervalMs = Randomness.drawLogUniform(random, 1_000, 30_000);
        timer.runAtEndOfFaults(() -> active = false);
    }

    void scheduleNextFault() {
        cluster.getScheduler().scheduleMs(random.nextInt(2 * meanIntervalMs), () -> {
            if (active) {
                tier.recordFaultStart();
                Runnable end = random.nextInt(3) == 0 ? damageObject() : impairStore();
                timer.scheduleEnd(() -> {
                    end.run();
                    tier.recordFaultEnd();
                });
                scheduleNextFault();
            }
        });
    }

    private Runnable impairStore() {
        Condition condition = Randomness.pickElement(random, FAULTY_CONDITIONS);
        LOG.info("The object store is {}", condition);
        CodeProbes.recordHit("fault.store_outage");
        store.setCondition(condition);
        return () -> store.setCondition(Condition.HEALTHY);
    }

    /** An empty object fails every read like a missing one. */
    private Runnable damageObject() {
        Map<String, byte[]> objects = store.getObjects();
        List<String> keys =
                objects.keySet().stream().filter(key -> key.contains("/data/")).toList();
        String key = keys.isEmpty() ? null : Randomness.pickElement(random, keys);
        if (key == null || !tier.getDamagedKeys().add(key)) {
            return () -> {};
        }
        byte[] original = Objects.requireNonNull(objects.get(key));
        byte[] damaged = switch (random.nextInt(4)) {
            case 0 -> new byte[0];
            case 1 -> Arrays.copyOf(original, random.nextInt(original.length));
            case 2 ->
                Objects.requireNonNull(objects.get(Randomness.pickElement(random, keys)))
                        .clone();
            default -> flipByte(original);
        };
        LOG.info("Damaging {}", key);
        CodeProbes.recordHit("fault.object_damaged");
        objects.put(key, damaged);
        return () -> {
            tier.getDamagedKeys().remove(key);
            // By identity, so that it undoes neither a deletion nor a repeated PUT.
            objects.replace(key, damaged, original);
        };
    }

    private byte[] flipByte(byte[] bytes) {
        byte[] copy = bytes.clone();
        copy[random.nextInt(copy.length)] ^= (byte) 0xFF;
        return copy;
    }
}
