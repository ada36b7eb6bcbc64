package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.replication.OrderedPartitions.Slot;
import org.junit.jupiter.api.Test;

class OrderedPartitionsTest {
    private final OrderedPartitions.Slots slots = new OrderedPartitions.Slots();
    private final OrderedPartitions connection = new OrderedPartitions();

    @Test
    void repeatedElectionsReuseOneBit() {
        for (int election = 0; election < 100_000; election++) {
            Slot slot = slots.allocateSlot();
            assertThat(slot.index()).isZero();
            assertThat(connection.containsSlot(slot)).isFalse();
            connection.addSlot(slot, slots);
            assertThat(connection.containsSlot(slot)).isTrue();
            slots.releaseSlot(slot);
        }
    }

    @Test
    void addingOneSlotRevivesNoBitOfAReleasedOne() {
        Slot retained = slots.allocateSlot();
        Slot released = slots.allocateSlot();
        connection.addSlot(retained, slots);
        connection.addSlot(released, slots);
        slots.releaseSlot(released);
        Slot reused = slots.allocateSlot();
        connection.addSlot(slots.allocateSlot(), slots);

        assertThat(connection.containsSlot(reused)).isFalse();
        assertThat(connection.containsSlot(retained)).isTrue();
    }
}
