package io.runflat.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.protocol.LastRetry;
import io.runflat.storage.RememberedBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LastRetriesTest {
    @ParameterizedTest
    @CsvSource({"5, 11, true", "5, 10, false", "4, 11, false", "6, 11, false"})
    void newLeaderKeepsOnlyEntriesOfItsOwnLog(int endEpoch, long endOffset, boolean isKept) {
        LastRetry retry = new LastRetry(new BatchIdentity(42, (short) 0, 1, 99), new RememberedBatch(10, -1));
        LastRetries retries = new LastRetries();
        retries.addEntry(5, retry, 0);

        retries.startLeaderEpoch(7, epoch -> epoch >= endEpoch ? new LogPosition(endEpoch, endOffset) : null);

        assertThat(retries.findOriginal(retry.identity())).isEqualTo(isKept ? retry.original() : null);
    }
}
