package io.runflat.groups.model;

import io.runflat.coordinator.CoordinatorError;
import java.util.Map;

/**
 * The result of a request with several items, such as partitions or members.
 *
 * @param error the result of every item that is not in {@code rejectedItems}
 */
public record ItemErrors<T>(CoordinatorError error, Map<T, CoordinatorError> rejectedItems) {
    public static <T> ItemErrors<T> createUniform(CoordinatorError error) {
        return new ItemErrors<>(error, Map.of());
    }

    public CoordinatorError getError(T item) {
        return rejectedItems.getOrDefault(item, error);
    }
}
