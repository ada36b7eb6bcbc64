package io.runflat.common;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Invariant checks that stay enabled in production. Invalid input gets an error result instead. */
public final class Checks {
    private Checks() {}

    public static void checkState(boolean condition, String message) {
        if (!condition) {
            throw new IllegalStateException(message);
        }
    }

    /** Does not allocate while {@code condition} holds. */
    public static void checkState(boolean condition, String message, long first, long second) {
        if (!condition) {
            throw new IllegalStateException(message + ": [" + first + ", " + second + "]");
        }
    }

    /** Appends {@code values} to {@code message} in order. */
    public static void checkState(boolean condition, String message, @Nullable Object... values) {
        if (!condition) {
            throw new IllegalStateException(message + ": " + Arrays.toString(values));
        }
    }
}
