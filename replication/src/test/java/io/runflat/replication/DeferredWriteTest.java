package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A directory with a forced deferral stays at the highest level, and one without stays at none. */
class DeferredWriteTest {
    private static final int RECORD_COUNT = 1_500;
    private static final StorageConfig.Sharing FORCED_DEFERRAL =
            new StorageConfig.Sharing(4_096, 0.01, 4, 1 << 30, new StorageConfig.Deferral(1, 0, 1_000));

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @Test
    void leadersAndFollowersAreDeferredAtTheHighestLevel() {
        forceDeferral(first, second);

        commitRecords();

        assertThat(first.directory.getUnsortedBytes()).isPositive();
        assertThat(second.directory.getUnsortedBytes()).isPositive();
        assertThat(third.directory.getUnsortedBytes()).isZero();
    }

    @Test
    void compactedTopicIsNeverDeferred() {
        forceDeferral(first, second);
        cluster.topicConfig = TopicConfig.create(Map.of("cleanup.policy", "compact"), Map.of());
        cluster.publishImage();

        commitRecords();

        assertThat(List.of(first, second)).allMatch(broker -> broker.directory.getUnsortedBytes() == 0);
    }

    @Test
    void backfillPrefersTheSortedCopyOfTheLeader() {
        forceDeferral(second);
        commitRecordsWithoutThird();
        long unsortedBytes = second.directory.getUnsortedBytes();

        backfillThird();

        // A read starts the sort of its segment, so most segments of the follower have had none.
        cluster.scheduler.runForMs(2_000);
        assertThat(second.directory.getUnsortedBytes()).isGreaterThan(unsortedBytes / 2);
    }

    @Test
    void backfillCompletesIfAllCopiesAreUnsorted() {
        forceDeferral(first, second);
        commitRecordsWithoutThird();

        backfillThird();
    }

    @Test
    void scrubRepairsSortedData() throws IOException {
        assertScrubRepairsSecond();
    }

    @Test
    @ExpectedToFail(value = "deferred-data-is-not-scrubbed", withExceptions = AssertionError.class)
    void scrubRepairsDeferredData() throws IOException {
        forceDeferral(second);
        assertScrubRepairsSecond();
    }

    /** The peers fail after six scrub intervals. */
    private void assertScrubRepairsSecond() throws IOException {
        String text = "CORRUPTS";
        long value = ByteBuffer.wrap(text.getBytes(StandardCharsets.ISO_8859_1)).getLong();
        cluster.commitValues(value);
        commitRecords();
        int corruptedCount = 0;
        for (Path path : second.fileSystem.listFiles()) {
            ByteBuffer content = ByteBuffer.allocate((int) second.fileSystem.getFileSize(path));
            try (FileHandle file = second.fileSystem.openFile(path, FileSystem.OpenMode.BUFFERED_READ)) {
                file.read(content, 0);
            }
            int position = new String(content.array(), StandardCharsets.ISO_8859_1).indexOf(text);
            if (position >= 0) {
                second.fileSystem.corruptByte(path, position);
                corruptedCount++;
            }
        }
        assertThat(corruptedCount).isPositive();

        cluster.scheduler.runForMs(30_000);
        first.crash();
        third.crash();

        assertThat(second.readRange(0, 1)).containsExactly(value);
    }

    private void forceDeferral(TestBroker... brokers) {
        for (TestBroker broker : brokers) {
            broker.storageConfig = broker.storageConfig.withSharing(FORCED_DEFERRAL);
            broker.crash();
            broker.start();
        }
        cluster.electLeader(1, List.of(1, 2, 3));
    }

    private void commitRecords() {
        cluster.commitValues(LongStream.range(0, RECORD_COUNT).toArray());
        cluster.scheduler.runForMs(10_000);
    }

    private void commitRecordsWithoutThird() {
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        cluster.topicConfig = TopicConfig.create(Map.of("segment.bytes", "30000"), Map.of());
        cluster.publishImage();
        commitRecords();
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        cluster.scheduler.runForMs(1_000);
        third.crash();
    }

    private void backfillThird() {
        cluster.network.unblockAllLinks();
        third.start();
        cluster.publishImage();
        cluster.waitUntil(third.getLog().getRanges()::isComplete);

        assertThat(third.readRecords())
                .isEqualTo(LongStream.range(0, RECORD_COUNT).boxed().toList());
    }
}
