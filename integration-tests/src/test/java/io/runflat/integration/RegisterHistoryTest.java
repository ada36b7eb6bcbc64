package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.integration.RegisterHistory.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegisterHistoryTest {
    private final RegisterHistory history = new RegisterHistory();

    /** The second write lasts from 20 to 30, and a later read returns the first value. */
    @ParameterizedTest
    @CsvSource({"10, true, false", "10, false, false", "25, true, true", "25, false, true"})
    void writeMayOverwriteOnlyAConcurrentOne(long endNanos, boolean isSuccessful, boolean isValid) {
        history.addWrite(new Operation(1, 0, endNanos, isSuccessful, "first"));
        history.addWrite(new Operation(2, 20, 30, true, "second"));
        history.addRead(1, 40, 50);

        assertThat(history.findViolations().isEmpty()).isEqualTo(isValid);
    }

    @Test
    void failedWriteMayTakeEffectLateButOnlyOnce() {
        history.addWrite(new Operation(1, 0, 10, true, "first"));
        history.addWrite(new Operation(2, 20, 30, false, "second"));
        history.addRead(1, 40, 50);
        history.addRead(2, 60, 70);
        assertThat(history.findViolations()).isEmpty();

        history.addRead(1, 80, 90);
        assertThat(history.findViolations()).hasSize(1);
    }

    @Test
    void rejectsAValueThatWasNotWritten() {
        history.addRead(1, 0, 10);

        assertThat(history.findViolations()).hasSize(1);
    }
}
