package io.runflat.workload.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws key {@code k}, from 0, with a probability proportional to {@code 1 / (k + 1)^exponent}. Immutable. */
final class ZipfKeys {
    private final double[] cumulativeWeights;

    ZipfKeys(int keyCount, double exponent) {
        cumulativeWeights = new double[keyCount];
        Arrays.setAll(cumulativeWeights, key -> Math.pow(key + 1, -exponent));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    int drawKey(RandomGenerator random) {
        double totalWeight = cumulativeWeights[cumulativeWeights.length - 1];
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(totalWeight));
        return index >= 0 ? index : -index - 1;
    }
}
