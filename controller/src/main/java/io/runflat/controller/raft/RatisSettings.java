package io.runflat.controller.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Write;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis configuration. journal/decisions/consensus-library.md has the measurements behind it. */
final class RatisSettings {
    /** Releases up to 0.3.0 wrote entries of this size without {@link EntryFragments}. */
    static final int MAX_ENTRY_BYTES = 32 << 20;

    private static final int MAX_PENDING_ENTRY_COUNT = 16_384;
    private static final long MAX_PENDING_BYTES = 3L * MAX_ENTRY_BYTES;

    private RatisSettings() {}

    static RaftProperties createProperties(Path storageDirectory) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
        configureElections(properties);
        configureLog(properties);
        return properties;
    }

    private static void configureElections(RaftProperties properties) {
        Rpc.setTimeoutMin(properties, toDuration(400));
        Rpc.setTimeoutMax(properties, toDuration(700));
        // The first election may come early: a pre-vote cannot depose a live leader.
        Rpc.setFirstElectionTimeoutMin(properties, toDuration(100));
        Rpc.setFirstElectionTimeoutMax(properties, toDuration(400));
        // A deposed leader may have the only complete log, and by default it would not be a candidate for 10 s.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(1_000));
        // By default, Ratis shuts down after a process pause of 60 s.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3_650, TimeUnit.DAYS));
    }

    private static void configureLog(RaftProperties properties) {
        // RaftSegmentScanner relies on at most one unsynced entry.
        Log.setForceSyncNum(properties, 1);
        // Recording the commit index would double the number of entries.
        Log.setLogMetadataEnabled(properties, false);
        // PeerRequestHandler already runs one append at a time.
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 1024));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 2048));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(4 << 20));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(256 << 10));
        // An eviction deadlocks with the close that follows a failed write (RATIS-2719). Snapshots bound the log
        // instead.
        Log.setSegmentCacheNumMax(properties, Integer.MAX_VALUE);
        Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(Long.MAX_VALUE));
        Log.setPurgeGap(properties, 1);
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Write.setElementLimit(properties, MAX_PENDING_ENTRY_COUNT);
        Write.setByteLimit(properties, SizeInBytes.valueOf(MAX_PENDING_BYTES));
        // The disk queue exceeds the pending limit, because a full queue blocks a thread that holds Ratis's locks.
        Log.setQueueElementLimit(properties, 2 * MAX_PENDING_ENTRY_COUNT);
        Log.setQueueByteLimit(properties, SizeInBytes.valueOf(2 * MAX_PENDING_BYTES));
        // No request is ever retried.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(1_000));
    }

    private static TimeDuration toDuration(long milliseconds) {
        return TimeDuration.valueOf(milliseconds, TimeUnit.MILLISECONDS);
    }
}
