package io.runflat.groups.model;

import io.runflat.coordinator.CoordinatorError;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The groups of some offsets partitions. Brokers exchange this type. */
public record GroupListing(CoordinatorError error, List<Entry> groups) {
    /** @param type null from release 0.3.0, whose groups are classic */
    public record Entry(
            String groupId,
            String protocolType,
            GroupState state,
            @Nullable GroupType type) {
        public GroupType getType() {
            return Objects.requireNonNullElse(type, GroupType.CLASSIC);
        }
    }

    public static GroupListing createFailure(CoordinatorError error) {
        return new GroupListing(error, List.of());
    }
}
