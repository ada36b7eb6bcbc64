package io.runflat.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.memory.ClientMemory.Pool;
import org.junit.jupiter.api.Test;

class ClosedInputAdmissionTest {
    private static final int POOL_BYTES = 1 << 20;

    private final ClientMemory memory = new ClientMemory(_ -> POOL_BYTES);
    private final ClientMemoryBudget pool = memory.getBudget(Pool.REQUESTS);
    private final ClosedInputAdmission first = new ClosedInputAdmission(memory);
    private final ClosedInputAdmission second = new ClosedInputAdmission(memory);

    @Test
    void largeRequestOfAnOpenConnectionDiscardsNoInput() {
        pool.addBytes(4 * POOL_BYTES);

        assertThat(first.tryAdmitInput(4 * POOL_BYTES, false)).isTrue();
        assertThat(second.tryAdmitInput(100_000, true)).isTrue();
        assertThat(second.tryAdmitInput(100_000, true)).isTrue();
    }

    @Test
    void discardsASuffixAtTheLimitAndAdmitsOtherConnectionsAfterARelease() {
        assertThat(first.tryAdmitInput(2 * POOL_BYTES, true)).isTrue();
        assertThat(second.tryAdmitInput(1, true)).isTrue();
        pool.addBytes(3 * POOL_BYTES);
        assertThat(second.tryAdmitInput(1, true)).isFalse();

        first.releaseInput();

        assertThat(second.tryAdmitInput(1, false)).isFalse();
        assertThat(new ClosedInputAdmission(memory).tryAdmitInput(1, true)).isTrue();
    }
}
