package io.runflat.simulator.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws from collections and ranges. */
public final class Randomness {
    private Randomness() {}

    public static <T> T pickElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    public static <T> List<T> pickElements(RandomGenerator random, Collection<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return List.copyOf(shuffled.subList(0, count));
    }

    /** Each order of magnitude between the positive, inclusive bounds is equally likely. */
    public static int drawLogUniform(RandomGenerator random, int min, int max) {
        return (int) (min * StrictMath.pow((max + 1.0) / min, random.nextDouble()));
    }
}
