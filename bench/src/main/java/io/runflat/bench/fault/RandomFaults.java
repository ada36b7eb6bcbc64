package io.runflat.bench.fault;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Draws faults that the guarantees cover: each affects one node, except that a power loss may affect all. The same seed
 * gives the same sequence.
 */
final class RandomFaults {
    private static final long MIN_LENGTH_MS = 100;
    private static final long MAX_LENGTH_MS = 5000;
    private static final double CONTROLLER_PROBABILITY = 0.3;

    private final Random random;
    private final List<FaultKind> kinds;
    private final List<Integer> brokerIds;
    private final List<Integer> controllerIds;
    private final long throttledBytesPerSecond;

    RandomFaults(
            long seed,
            List<FaultKind> kinds,
            List<Integer> brokerIds,
            List<Integer> controllerIds,
            long throttledBytesPerSecond) {
        this.random = new Random(seed);
        this.kinds = kinds;
        this.brokerIds = brokerIds;
        this.controllerIds = controllerIds;
        this.throttledBytesPerSecond = throttledBytesPerSecond;
    }

    Fault drawFault() {
        Duration length = Duration.ofMillis(random.nextLong(MIN_LENGTH_MS, MAX_LENGTH_MS));
        FaultKind kind = drawElement(kinds);
        if (kind == FaultKind.POWER_LOSS && random.nextBoolean()) {
            List<Integer> nodeIds =
                    Stream.concat(controllerIds.stream(), brokerIds.stream()).toList();
            return new Fault(kind.getName() + " node all", kind, nodeIds, length, 0);
        }
        boolean affectsController = random.nextDouble() < CONTROLLER_PROBABILITY && kind != FaultKind.CORRUPT_SEGMENTS;
        int nodeId = drawElement(affectsController ? controllerIds : brokerIds);
        return new Fault(kind.getName() + " node " + nodeId, kind, List.of(nodeId), length, throttledBytesPerSecond);
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
