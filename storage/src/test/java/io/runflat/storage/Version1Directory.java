package io.runflat.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * A directory that format version 1 has repaired in place, with {@link StorageConfig#createTiny}. Timestamps equal
 * offsets. Log 0 has references to repair files, and log 1 a filler below its start offset. Log 2 has placeholders at
 * offsets 10, 50 and 61: in a segment, in the checkpoint and in the WAL. Each names a producer whose ID is that offset.
 */
final class Version1Directory {
    static final long FIRST_OFFSET_OF_SECOND_BLOCK = 30;

    private Version1Directory() {}

    static void extractTo(SimulatedStorage storage) throws IOException {
        try (ZipInputStream zip =
                new ZipInputStream(Version1Directory.class.getResourceAsStream("repaired-version-1.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory()) {
                    Path path = SimulatedStorage.PATH.resolve(entry.getName());
                    storage.fileSystem.createDirectories(path.getParent());
                    try (FileHandle file = storage.fileSystem.openFile(path, FileSystem.OpenMode.BUFFERED)) {
                        file.write(ByteBuffer.wrap(zip.readAllBytes()), 0);
                        file.sync();
                    }
                    storage.fileSystem.syncDirectory(path.getParent());
                    storage.fileSystem.syncAncestors(path.getParent());
                }
            }
        }
    }

    static Path findSegment(SimulatedStorage storage, int partitionIndex, long baseOffset) {
        return storage.listFiles(".log").stream()
                .filter(file -> file.toString()
                        .contains(SimulatedStorage.getPartitionId(partitionIndex) + "_" + baseOffset + "_"))
                .findFirst()
                .orElseThrow();
    }

    /**
     * Overwrites a byte range of log 2 with that of a segment whose batches differ from {@code firstForeignOffset} on.
     */
    static void writeForeignBytes(
            SimulatedStorage storage, int position, int sizeBytes, long firstForeignOffset, long timestampShiftMs)
            throws IOException {
        Path segment = findSegment(storage, 2, 0);
        String content = new String(DirectoryImage.readFile(storage, segment), ISO_8859_1);
        for (TestBatch batch : createBatches(firstForeignOffset, 50, 200)) {
            TestBatch foreignBatch =
                    new TestBatch(1, batch.baseOffset(), 1, 200, batch.timestampMs() + timestampShiftMs, -1, 7);
            content = content.replace(
                    new String(batch.toBytes(), ISO_8859_1), new String(foreignBatch.toBytes(), ISO_8859_1));
        }
        try (FileHandle file = storage.fileSystem.openFile(segment, FileSystem.OpenMode.BUFFERED)) {
            file.write(
                    ByteBuffer.wrap(content.getBytes(ISO_8859_1), position, sizeBytes)
                            .slice(),
                    position);
        }
    }

    static void assertLogsAreWhole(SimulatedStorage storage) {
        storage.assertLogEndsWith(storage.findLog(0), createBatches(0, 70, 1_100));
        storage.assertLogEndsWith(storage.findLog(1), createBatches(5, 30, 200));
        PartitionLog log = storage.findLog(2);
        for (long offset : List.of(10, 50, 61)) {
            assertThat(storage.readOnce(log, offset, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.LOST);
            assertThat(log.getProducerHistory().containsProducer(offset)).isTrue();
        }
        assertThat(storage.readToEnd(log, 20)).isEqualTo(TestBatch.encodeBatches(createBatches(20, 50, 200)));
        assertThat(storage.readToEnd(log, 60)).isEqualTo(TestBatch.encodeBatches(createBatches(60, 61, 200)));
        storage.assertLogEndsWith(log, createBatches(71, 72, 200));
        assertThat(storage.directory.getDamagedPartitions()).containsExactly(SimulatedStorage.getPartitionId(2));
    }

    static List<TestBatch> createBatches(long startOffset, long endOffset, int sizeBytes) {
        return LongStream.range(startOffset, endOffset)
                .mapToObj(offset -> new TestBatch(1, offset, 1, sizeBytes, offset, -1, -1))
                .toList();
    }
}
