package io.runflat.replication;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The partitions of one shard for which a connection has passed the handover barrier. It takes one bit per partition
 * that the broker leads or has recently led. Owned by the shard's event loop.
 */
public final class OrderedPartitions {
    /** A partition's bit in all connections. A later slot may reuse the {@code index}. */
    public record Slot(int index, long serial) {}

    /** The slots of one shard. */
    public static final class Slots {
        private final BitSet usedIndexes = new BitSet();

        /** In the order of their serials. */
        private final SequencedSet<Slot> slots = new LinkedHashSet<>();

        private long lastSerial;

        public Slot allocateSlot() {
            Slot slot = new Slot(usedIndexes.nextClearBit(0), ++lastSerial);
            usedIndexes.set(slot.index);
            slots.add(slot);
            return slot;
        }

        public void releaseSlot(Slot slot) {
            slots.remove(slot);
            usedIndexes.clear(slot.index);
        }
    }

    private final BitSet indexes = new BitSet(0);

    /** The bits of later slots are left from earlier ones with the same indexes. */
    private long validSerial;

    public boolean containsSlot(Slot slot) {
        return slot.serial <= validSerial && indexes.get(slot.index);
    }

    public void addSlot(Slot slot, Slots shardSlots) {
        if (slot.serial > validSerial && !indexes.isEmpty()) {
            for (Slot later : shardSlots.slots.reversed()) {
                if (later.serial <= validSerial) {
                    break;
                }
                indexes.clear(later.index);
            }
        }
        if (slot.serial > validSerial) {
            validSerial = shardSlots.lastSerial;
        }
        indexes.set(slot.index);
    }
}
