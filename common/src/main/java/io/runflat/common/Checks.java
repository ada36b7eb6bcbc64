package io.runflat.common;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Checks that stay enabled in production. A failed {@code checkState} is a violated invariant, never bad input. */
public final class Checks {
    private Checks() {}

    /** For decoded input: a failure is a {@link MalformedDataException}. */
    @FormatMethod
    public static void checkFormat(boolean condition, String format, Object... values) {
        if (!condition) {
            throw new MalformedDataException(format.formatted(values));
        }
    }

    public static void checkState(boolean condition, String message) {
        if (!condition) {
            throw new IllegalStateException(message);
        }
    }

    /** Does not allocate while {@code condition} holds. */
    @FormatMethod
    public static void checkState(boolean condition, String format, long first, long second) {
        if (!condition) {
            throw new IllegalStateException(format.formatted(first, second));
        }
    }

    /** {@code format} names each value, as in {@code "Log already exists: partitionId=%s"}. */
    @FormatMethod
    public static void checkState(boolean condition, String format, @Nullable Object... values) {
        if (!condition) {
            throw new IllegalStateException(format.formatted(values));
        }
    }
}
