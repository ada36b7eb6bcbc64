package io.runflat.kafka.group;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Serves a request that names several groups, whose coordinators run on different event loops. */
final class ParallelCalls {
    private ParallelCalls() {}

    /** Passes the results to {@code callback} in the order of {@code inputs}, on the thread that completes last. */
    static <T, R> void collectResults(List<T> inputs, BiConsumer<T, Consumer<R>> call, Consumer<List<R>> callback) {
        if (inputs.isEmpty()) {
            callback.accept(List.of());
            return;
        }
        AtomicReferenceArray<R> results = new AtomicReferenceArray<>(inputs.size());
        AtomicInteger remainingCount = new AtomicInteger(inputs.size());
        for (int index = 0; index < inputs.size(); index++) {
            int resultIndex = index;
            call.accept(inputs.get(index), result -> {
                results.set(resultIndex, result);
                if (remainingCount.decrementAndGet() == 0) {
                    callback.accept(toList(results));
                }
            });
        }
    }

    private static <R> List<R> toList(AtomicReferenceArray<R> results) {
        List<R> list = new ArrayList<>(results.length());
        for (int index = 0; index < results.length(); index++) {
            list.add(results.get(index));
        }
        return list;
    }
}
