package io.runflat.bench.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class NumberedValuesTest {
    private final NumberedValues values = new NumberedValues(3, 100);

    @Test
    void countsUnreadValuesAndRejectsADuplicate() {
        assertThat(values.checkValue(values.createValue(2))).isEqualTo(2);
        assertThat(values.getUnreadCount()).isEqualTo(2);
        assertThatThrownBy(() -> values.checkValue(values.createValue(2))).hasMessage("Read value 2 twice");
    }

    @Test
    void rejectsChangedTruncatedAndUnsentValues() {
        byte[] changed = values.createValue(1);
        changed[99]++;
        for (byte[] value :
                new byte[][] {changed, Arrays.copyOf(values.createValue(1), 99), values.createValue(3), new byte[100]
                }) {
            assertThatThrownBy(() -> values.checkValue(value)).hasMessageContaining("was not sent");
        }
    }
}
