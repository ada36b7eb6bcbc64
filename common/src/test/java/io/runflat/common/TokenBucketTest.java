package io.runflat.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
    private static final long SECOND = 1_000_000_000;

    private final TokenBucket bucket = new TokenBucket(100, 10, 0);

    @Test
    void operationAboveTheCapacityRunsAndDelaysTheNext() {
        assertThat(bucket.tryConsumeTokens(210, 0)).isTrue();
        assertThat(bucket.getWaitNanos(0)).isEqualTo(2 * SECOND);
        assertThat(bucket.tryConsumeTokens(1, SECOND)).isFalse();
        assertThat(bucket.tryConsumeTokens(1, 2 * SECOND)).isTrue();
    }

    @Test
    void idleTimeAccumulatesOnlyTheCapacity() {
        assertThat(bucket.isFull(60 * SECOND)).isTrue();
        assertThat(bucket.consumeTokens(110, 60 * SECOND)).isEqualTo(SECOND);
    }

    @Test
    void newRateRepaysTheDeficit() {
        bucket.consumeTokens(1010, 0);
        bucket.setRate(900, 10, SECOND);
        assertThat(bucket.getWaitNanos(SECOND)).isEqualTo(SECOND);
    }

    @Test
    void earlierTimeAddsNoTokens() {
        bucket.consumeTokens(110, SECOND);
        assertThat(bucket.getWaitNanos(0)).isEqualTo(SECOND);
        assertThat(bucket.getWaitNanos(SECOND)).isEqualTo(SECOND);
    }
}
