package io.runflat.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.groups.model.CommitPeriod;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LastWritersTest {
    /** The cluster time falls by 2 ms during a write that takes 1 ms. */
    @ParameterizedTest
    @CsvSource({"97, true", "98, false", "99, false", "100, false", "101, false", "102, true"})
    void writeOfAnotherConnectionIsRecognizedWhileTheClusterTimeFalls(long stampMs, boolean isOwnWrite) {
        CommitPeriod connection = new CommitPeriod();
        connection.addCommit(0, 50, 150);
        LastWriters writers = new LastWriters();

        writers.recordWriter("group", null, LastWriters.Writer.createBetween(new CommitPeriod(), 100, 99, 1));

        assertThat(writers.isOwnWrite("group", null, connection, stampMs)).isEqualTo(isOwnWrite);
    }
}
