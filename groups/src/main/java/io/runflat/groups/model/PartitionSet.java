package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import java.util.AbstractList;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An immutable set in ascending order that takes 8 bytes per partition. */
public final class PartitionSet extends AbstractSet<PartitionId> {
    public static final PartitionSet EMPTY = new PartitionSet(new TopicId[0], new int[0]);

    /** Takes distinct partitions in ascending order. */
    public static final class Builder {
        private final TopicId[] topicIds;
        private final int[] indexes;
        private int size;

        public Builder(int maxSize) {
            topicIds = new TopicId[maxSize];
            indexes = new int[maxSize];
        }

        public void addPartition(TopicId topicId, int index) {
            // A decoded entry has one instance of the ID for each partition.
            topicIds[size] = size > 0 && topicIds[size - 1].equals(topicId) ? topicIds[size - 1] : topicId;
            indexes[size++] = index;
        }

        public PartitionSet buildSet() {
            return size == 0 ? EMPTY : new PartitionSet(Arrays.copyOf(topicIds, size), Arrays.copyOf(indexes, size));
        }
    }

    private final class ListView extends AbstractList<PartitionId> implements RandomAccess {
        @Override
        public PartitionId get(int position) {
            return new PartitionId(topicIds[position], indexes[position]);
        }

        @Override
        public int size() {
            return indexes.length;
        }
    }

    private final TopicId[] topicIds;
    private final int[] indexes;

    private PartitionSet(TopicId[] topicIds, int[] indexes) {
        this.topicIds = topicIds;
        this.indexes = indexes;
    }

    public static PartitionSet copyPartitions(Collection<PartitionId> partitionIds) {
        if (partitionIds instanceof PartitionSet set) {
            return set;
        }
        Builder builder = new Builder(partitionIds.size());
        partitionIds.stream().sorted().distinct().forEachOrdered(id -> builder.addPartition(id.topicId(), id.index()));
        return builder.buildSet();
    }

    /** Returns an immutable list of the distinct partitions in ascending order, of the same size as a set. */
    static List<PartitionId> copyToList(List<PartitionId> partitionIds) {
        return partitionIds instanceof ListView ? partitionIds : copyPartitions(partitionIds).new ListView();
    }

    /** Tests each topic once. */
    public PartitionSet filterTopics(Predicate<TopicId> isKept) {
        int position = 0;
        while (position < size() && (!startsTopic(position) || isKept.test(topicIds[position]))) {
            position++;
        }
        if (position == size()) {
            return this;
        }
        int firstRemovedPosition = position;
        Builder builder = new Builder(size());
        boolean keepsTopic = true;
        for (position = 0; position < size(); position++) {
            if (position >= firstRemovedPosition && startsTopic(position)) {
                keepsTopic = position > firstRemovedPosition && isKept.test(topicIds[position]);
            }
            if (keepsTopic) {
                builder.addPartition(topicIds[position], indexes[position]);
            }
        }
        return builder.buildSet();
    }

    /** Returns the position in ascending order, or -1. */
    int findPosition(@Nullable Object element) {
        if (!(element instanceof PartitionId id)) {
            return -1;
        }
        int low = 0;
        int high = size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int topicOrder = topicIds[middle].compareTo(id.topicId());
            int order = topicOrder != 0 ? topicOrder : Integer.compare(indexes[middle], id.index());
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -1;
    }

    @Override
    public boolean contains(@Nullable Object element) {
        return findPosition(element) >= 0;
    }

    @Override
    public Iterator<PartitionId> iterator() {
        return new ListView().iterator();
    }

    @Override
    public int size() {
        return indexes.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PartitionSet set
                ? Arrays.equals(indexes, set.indexes) && Arrays.equals(topicIds, set.topicIds)
                : super.equals(other);
    }

    @Override
    @SuppressWarnings("RedundantOverride")
    public int hashCode() {
        return super.hashCode();
    }

    private boolean startsTopic(int position) {
        return position == 0 || !topicIds[position].equals(topicIds[position - 1]);
    }
}
