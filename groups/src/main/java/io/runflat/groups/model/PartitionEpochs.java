package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable map from partitions to member epochs that takes 12 bytes per entry. */
@SuppressWarnings("JdkObsolete") // The stored format declares a SortedMap.
final class PartitionEpochs extends AbstractMap<PartitionId, Integer> implements SortedMap<PartitionId, Integer> {
    private final PartitionSet partitions;
    private final int[] epochs;

    private PartitionEpochs(SortedMap<PartitionId, Integer> source) {
        partitions = PartitionSet.copyPartitions(source.keySet());
        epochs = source.values().stream().mapToInt(epoch -> epoch).toArray();
    }

    /** Requires the natural order. */
    static PartitionEpochs copyEpochs(SortedMap<PartitionId, Integer> source) {
        return source instanceof PartitionEpochs compact ? compact : new PartitionEpochs(source);
    }

    @Override
    public PartitionSet keySet() {
        return partitions;
    }

    @Override
    public int size() {
        return epochs.length;
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return partitions.contains(key);
    }

    @Override
    public @Nullable Integer get(@Nullable Object key) {
        int position = partitions.findPosition(key);
        return position < 0 ? null : Integer.valueOf(epochs[position]);
    }

    @Override
    public Set<Map.Entry<PartitionId, Integer>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Map.Entry<PartitionId, Integer>> iterator() {
                return new EntryIterator();
            }

            @Override
            public int size() {
                return epochs.length;
            }
        };
    }

    @Override
    public @Nullable Comparator<PartitionId> comparator() {
        return null;
    }

    @Override
    public SortedMap<PartitionId, Integer> subMap(PartitionId fromKey, PartitionId toKey) {
        return copyToTree().subMap(fromKey, toKey);
    }

    @Override
    public SortedMap<PartitionId, Integer> headMap(PartitionId toKey) {
        return copyToTree().headMap(toKey);
    }

    @Override
    public SortedMap<PartitionId, Integer> tailMap(PartitionId fromKey) {
        return copyToTree().tailMap(fromKey);
    }

    @Override
    public PartitionId firstKey() {
        return copyToTree().firstKey();
    }

    @Override
    public PartitionId lastKey() {
        return copyToTree().lastKey();
    }

    private SortedMap<PartitionId, Integer> copyToTree() {
        return Collections.unmodifiableSortedMap(new TreeMap<>(this));
    }

    private final class EntryIterator implements Iterator<Map.Entry<PartitionId, Integer>> {
        private final Iterator<PartitionId> keys = partitions.iterator();
        private int position;

        @Override
        public boolean hasNext() {
            return keys.hasNext();
        }

        @Override
        public Map.Entry<PartitionId, Integer> next() {
            return Map.entry(keys.next(), epochs[position++]);
        }
    }
}
