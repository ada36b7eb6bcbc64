package io.runflat.cli.operator;

import io.runflat.local.Units;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Repeats a check until its result is positive. */
final class WaitOption {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            converter = Units.DurationConverter.class,
            description = "Repeat the check until it passes, for at most this time, such as 10m.")
    Duration timeout = Duration.ZERO;

    /** Returns the last result. Reports each change of a negative result as progress. */
    <T> T waitForResult(
            Supplier<T> check, Predicate<T> isPositive, Function<T, String> describe, Consumer<String> progress)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        String lastDescription = "";
        while (true) {
            T result = check.get();
            if (isPositive.test(result) || System.nanoTime() - startNanos >= timeout.toNanos()) {
                return result;
            }
            String description = describe.apply(result);
            if (!description.equals(lastDescription)) {
                progress.accept("Waiting; " + description);
                lastDescription = description;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
