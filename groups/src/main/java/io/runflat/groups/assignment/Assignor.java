package io.runflat.groups.assignment;

import io.runflat.common.TopicId;
import io.runflat.groups.model.PartitionSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Each assignor returns its own result unchanged. Targets are therefore not stored: a new coordinator computes them
 * from the members' partitions, and moves none in a stable group.
 */
public enum Assignor {
    UNIFORM,
    RANGE;

    public static @Nullable Assignor findAssignor(@Nullable String name) {
        return Arrays.stream(values())
                .filter(assignor -> assignor.getName().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns the most requested assignor, and the first of this enum in a tie. */
    public static Assignor selectAssignor(List<String> requestedNames) {
        return Collections.max(
                List.of(values()),
                Comparator.comparingInt(assignor -> Collections.frequency(requestedNames, assignor.getName())));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Adds its work to {@code steps}. {@code callback} receives the partitions of each member, in their order. */
    void assignPartitions(
            Steps steps,
            List<AssignorInput> members,
            SortedMap<TopicId, GroupTopic> topics,
            Consumer<List<PartitionSet>> callback) {
        PartitionOwners owners = new PartitionOwners(topics, members.size());
        steps.addSequence(
                () -> {
                    switch (this) {
                        case UNIFORM -> new UniformAssignor(steps, owners).assignPartitions(members);
                        case RANGE -> RangeAssignor.assignPartitions(steps, members, owners);
                    }
                },
                () -> owners.collectPartitions(steps, callback));
    }
}
