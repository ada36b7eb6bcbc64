package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.MalformedDataException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.ForwardingFileSystem;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.storage.file.LocalFileSystem;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The segments come from Ratis's own writer, so a change of its format fails these tests. */
class LogRecoveryTest {
    private static final long TERM = 3;
    private static final int PREALLOCATED_SIZE = 4096;

    @TempDir
    Path directory;

    @Test
    void emptyDirectoryEndsAtSnapshot() throws IOException {
        assertThat(recoverLog(-1)).isEqualTo(Position.NONE);
        assertThat(recoverLog(7)).isEqualTo(new Position(TERM, 7));
    }

    @Test
    void rejectsACopyOfTheOpenSegmentByName() throws IOException {
        Files.copy(writeSegment("log_inprogress_0", 0, 1), directory.resolve("log_inprogress_0.bak"));

        assertThatThrownBy(() -> recoverLog(-1))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("log_inprogress_0.bak");
    }

    @Test
    void truncatesLastEntryWhenCutOrZeroedAtAnyOffset() throws IOException {
        int validSize = readFrames(writeSegment("log_inprogress_0", 0, 1)).length;
        Path segment = writeSegment("log_inprogress_0", 0, 2);
        byte[] frames = readFrames(segment);
        for (int offset = validSize; offset < frames.length; offset += 7) {
            byte[] cut = Arrays.copyOf(frames, offset);
            byte[] zeroedPrefix = frames.clone();
            Arrays.fill(zeroedPrefix, validSize, offset + 1, (byte) 0);
            for (byte[] content : new byte[][] {cut, Arrays.copyOf(cut, PREALLOCATED_SIZE), zeroedPrefix}) {
                Files.write(segment, content);
                assertThat(recoverLog(-1)).isEqualTo(new Position(TERM, 1));
                assertThat(segment).hasSize(validSize);
            }
        }
    }

    @Test
    void reportsCorruptionOfAnyByteBeforeLastEntry() throws IOException {
        int syncedSize = readFrames(writeSegment("log_inprogress_0", 0, 1)).length;
        Path segment = writeSegment("log_inprogress_0", 0, 2);
        byte[] frames = readFrames(segment);
        for (int offset = 0; offset < syncedSize; offset++) {
            byte[] corrupt = frames.clone();
            corrupt[offset] ^= 0x40;
            Files.write(segment, corrupt);
            assertThatThrownBy(() -> recoverLog(-1)).isInstanceOf(MalformedDataException.class);
            assertThat(segment).hasBinaryContent(corrupt);
        }
    }

    @Test
    void deletesOpenSegmentWithoutEntries() throws IOException {
        writeSegment("log_0-4", 0, 4);
        Path segment = Files.write(directory.resolve("log_inprogress_5"), new byte[PREALLOCATED_SIZE]);
        assertThat(recoverLog(-1)).isEqualTo(new Position(TERM, 4));
        assertThat(segment).doesNotExist();
    }

    @Test
    void deletesSegmentsThatSnapshotCovers() throws IOException {
        Path covered = writeSegment("log_0-4", 0, 4);
        Path overlapping = writeSegment("log_inprogress_8", 8, 12);
        assertThat(recoverLog(10)).isEqualTo(new Position(TERM, 12));
        assertThat(covered).doesNotExist();
        assertThat(recoverLog(20)).isEqualTo(new Position(TERM, 20));
        assertThat(overlapping).doesNotExist();
    }

    /** Ratis truncates and renames a segment, and syncs only its successor and the directory. */
    @Test
    void repeatsTruncationThatPowerLossReverted() throws IOException {
        byte[] retainedFrames = readFrames(writeSegment("log_0-4", 0, 4));
        Path truncated = writeSegment("log_0-4", 0, 9);
        writeSegment("log_inprogress_5", 5, 6);

        assertThat(recoverLog(-1)).isEqualTo(new Position(TERM, 6));
        assertThat(truncated).hasBinaryContent(retainedFrames);
    }

    @Test
    void reportsIncompleteClosedSegment() throws IOException {
        writeSegment("log_0-4", 0, 3);
        assertThatThrownBy(() -> recoverLog(-1)).hasMessageContaining("log_0-4 is valid only up to");
    }

    @Test
    void reportsMissingSegmentOrSnapshot() throws IOException {
        writeSegment("log_5-9", 5, 9);
        assertThatThrownBy(() -> recoverLog(-1)).hasMessageContaining("does not follow index -1");
        writeSegment("log_inprogress_11", 11, 12);
        assertThatThrownBy(() -> recoverLog(4)).hasMessageContaining("does not follow index 9");
    }

    @Test
    void rewritesTheOpenSegmentBecauseItsLastSyncMayHaveFailed() throws IOException {
        Path segment = writeSegment("log_inprogress_0", 0, 2);
        byte[] frames = readFrames(segment);
        ByteBuffer written = ByteBuffer.allocate(frames.length);
        FileSystem recording = new ForwardingFileSystem(new LocalFileSystem()) {
            @Override
            public FileHandle openFile(Path file, OpenMode mode) throws IOException {
                FileHandle handle = super.openFile(file, mode);
                return (FileHandle) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {FileHandle.class}, (_, method, arguments) -> {
                            if (method.getName().equals("write")) {
                                written.put(((ByteBuffer) arguments[0]).duplicate());
                            }
                            return method.invoke(handle, arguments);
                        });
            }
        };

        LogRecovery.recoverLog(recording, directory, Position.NONE);

        assertThat(written.array()).isEqualTo(frames);
        assertThat(segment).hasBinaryContent(frames);
    }

    private Position recoverLog(long snapshotIndex) throws IOException {
        Position snapshotPosition = snapshotIndex < 0 ? Position.NONE : new Position(TERM, snapshotIndex);
        return LogRecovery.recoverLog(new LocalFileSystem(), directory, snapshotPosition);
    }

    private static byte[] readFrames(Path segment) throws IOException {
        return Arrays.copyOf(
                Files.readAllBytes(segment),
                RaftSegmentScanner.scanSegment(segment, 0, Long.MAX_VALUE).validSize());
    }

    private Path writeSegment(String name, long startIndex, long endIndex) throws IOException {
        Path file = directory.resolve(name);
        try (SegmentedRaftLogOutputStream output = new SegmentedRaftLogOutputStream(
                file.toFile(), false, 1 << 20, PREALLOCATED_SIZE, ByteBuffer.allocateDirect(PREALLOCATED_SIZE))) {
            for (long index = startIndex; index <= endIndex; index++) {
                output.write(LogEntryProto.newBuilder()
                        .setTerm(TERM)
                        .setIndex(index)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setLogData(ByteString.copyFromUtf8("x".repeat(150))))
                        .build());
            }
        }
        return file;
    }
}
