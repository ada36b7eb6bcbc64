package io.runflat.controller.raft;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisSettingsTest {
    /**
     * Each term starts a segment. The test holds the log's lock, so that the eviction thread cannot get it before the
     * close.
     */
    @Test
    void logClosesJustAfterItHasStartedASegment(@TempDir Path directory) throws Exception {
        try (RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(directory.toFile())
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build()) {
            storage.initialize();
            SegmentedRaftLog log = SegmentedRaftLog.newBuilder()
                    .setMemberId(RaftGroupMemberId.valueOf(RaftPeerId.valueOf("74"), RatisIds.GROUP_ID))
                    .setStorage(storage)
                    .setProperties(RatisSettings.createProperties(directory))
                    .build();
            log.open(RaftLog.INVALID_LOG_INDEX, null);

            assertTimeoutPreemptively(Duration.ofSeconds(30), () -> {
                try (var _ = log.writeLock()) {
                    for (int index = 0; index < 10; index++) {
                        log.appendEntry(LogEntryProto.newBuilder()
                                        .setTerm(index + 1)
                                        .setIndex(index)
                                        .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance())
                                        .build())
                                .join();
                        Thread.sleep(20);
                    }
                    log.close();
                }
            });
        }
    }
}
