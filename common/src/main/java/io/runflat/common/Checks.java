package io.runflat.common;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Checks that stay enabled in production. A failed {@code checkState} is a violated invariant, never bad input. */
public final class Checks {
    private Checks() {}

    /** For decoded input: a failure is a {@link MalformedDataException}. Appends {@code values} to {@code message}. */
    public static void checkFormat(boolean condition, String message, Object... values) {
        if (!condition) {
            throw new MalformedDataException(message + ": " + Arrays.toString(values));
        }
    }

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
