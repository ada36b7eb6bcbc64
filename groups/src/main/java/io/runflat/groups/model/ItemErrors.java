package io.runflat.groups.model;

import java.util.Map;

/**
 * The result of a request with several items, such as partitions or members.
 *
 * @param error the result of every item that is not in {@code rejectedItems}
 */
public record ItemErrors<T>(GroupError error, Map<T, GroupError> rejectedItems) {
    public static <T> ItemErrors<T> createUniform(GroupError error) {
        return new ItemErrors<>(error, Map.of());
    }

    public GroupError getError(T item) {
        return rejectedItems.getOrDefault(item, error);
    }
}
