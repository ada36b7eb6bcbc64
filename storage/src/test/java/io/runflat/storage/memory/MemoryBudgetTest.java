package io.runflat.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.runflat.storage.StorageConfig;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget budget =
            new MemoryBudget(new StorageConfig.Memory(4_000, 10, 100, 1, 0), UnpooledByteBufAllocator.DEFAULT, 1);

    @Test
    void halfOfTheReleasedMemoryRepaysTheLeaderReserve() {
        budget.addPinnedBytes(4_000);
        budget.chargeLeaderReserve();
        assertThat(budget.hasCapacity(1)).isFalse();

        budget.addPinnedBytes(-200);
        assertThat(budget.hasCapacity(100)).isTrue();
        assertThat(budget.hasCapacity(101)).isFalse();

        budget.addPinnedBytes(-2_000);
        assertThat(budget.hasCapacity(1_200)).isTrue();
        assertThat(budget.hasCapacity(1_201)).isFalse();
    }
}
