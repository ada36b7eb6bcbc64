package io.runflat.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class GenerationCheckerTest {
    private final Violations violations = new Violations();
    private final GenerationChecker deleted = new GenerationChecker(violations, "churn", 0, 2);
    private final GenerationChecker current = new GenerationChecker(violations, "churn", 1, 2);

    @Test
    void acceptsTheCurrentGenerationInOrder() {
        current.checkAcknowledgment(1, 0, 0);
        current.checkRecord(1, 0, ByteBuffer.wrap(current.createValue(1, 0)));
        assertThat(violations.getCounts()).isEmpty();
        assertThat(current.countUnread(2)).isEqualTo(3);
    }

    @Test
    void reportsARecordOfTheDeletedTopic() {
        current.checkRecord(0, 0, ByteBuffer.wrap(deleted.createValue(0, 0)));
        assertThat(violations.getCounts()).containsOnlyKeys(ViolationKind.DELETED_RECORD);
    }

    @Test
    void reportsAnAppendToTheDeletedLog() {
        current.checkAcknowledgment(0, 0, 5);
        assertThat(violations.getCounts()).containsOnlyKeys(ViolationKind.OFFSET_CONFLICT);
    }

    @Test
    void reportsGapsRewindsAndRecordsOfOtherPartitions() {
        current.checkRecord(0, 1, ByteBuffer.wrap(current.createValue(0, 1)));
        current.checkRecord(0, 0, ByteBuffer.wrap(current.createValue(0, 0)));
        current.checkRecord(1, 0, ByteBuffer.wrap(current.createValue(0, 0)));
        assertThat(violations.getCounts())
                .containsOnlyKeys(ViolationKind.OFFSET_GAP, ViolationKind.OFFSET_REWIND, ViolationKind.OFFSET_CONFLICT);
    }
}
