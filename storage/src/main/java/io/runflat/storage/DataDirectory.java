package io.runflat.storage;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One recovered entry of {@code log.dirs}, with its own write-ahead log (WAL), memory budget and health. Thread-safe.
 *
 * <p>Futures complete on an I/O thread, exceptionally if the directory fails. A directory in which recovery found that
 * synced data was lost already has a new ID, and each of its logs is a state that the log once had, or empty.
 */
public interface DataDirectory {
    long NO_FORMATION_ID = 0;

    Path getPath();

    DirectoryId getId();

    /** The cluster formation that wrote the data, or {@link #NO_FORMATION_ID}. */
    long getFormationId();

    /** The highest durable value of {@link #recordMetadataVersion}, or 0. */
    long getMetadataVersion();

    /** The last value of {@link #recordKnownBrokerIds}, which may be that of an earlier process, or an empty list. */
    List<Integer> getKnownBrokerIds();

    /** The sequence number of the last durable WAL frame. Does not advance before {@link #start}. */
    long getDurableSequence();

    /** Derived from timestamps, so it answers during a stall. */
    DirectoryHealth getHealth();

    /** Runs {@code listener} once, on any thread, when the health has become {@link DirectoryHealth#FAILED}. */
    void addFailureListener(Runnable listener);

    /**
     * Takes the directory offline until a restart, as an I/O error does. Pending futures complete with {@code cause}.
     */
    void failDirectory(IOException cause);

    /** The memory that cannot be evicted, which {@link StorageConfig.Memory#getPinnedLimitBytes} limits. */
    long getPinnedBytes();

    /** Returns whether the last check found another reserve of free space beyond the one below which it is full. */
    boolean hasSpareSpace();

    /** The free space beyond the level of {@link #hasSpareSpace}, or a negative number below that level. */
    long getSpareBytes();

    /**
     * Returns how many bytes of one log may wait for an upload or compaction while there is no spare space. It is a
     * share of the space that remains until the directory is full, so the backlogs together never take all of that.
     */
    long getBacklogLimitBytes();

    /** Returns whether three quarters of the reserve are free. Compaction needs half of it. */
    boolean hasMostOfReserve();

    BackgroundLimit getBackgroundLimit();

    DeferralLevel getDeferralLevel();

    /** The size of the deferred batches whose second write is outstanding. */
    long getUnsortedBytes();

    /** The partitions whose logs have known {@link LogDamage damage}. */
    List<PartitionId> getDamagedPartitions();

    /** The files in the quarantine that {@link #releaseQuarantinedFiles} has not released. */
    int getQuarantinedFileCount();

    /** The result of the last space check, so it answers during a stall. */
    VolumeSpace getVolumeSpace();

    /** The time since every shard has last completed a scrub pass, or since the directory was opened. */
    long getScrubAgeMs();

    /**
     * Returns whether recovery discarded a WAL frame that looked torn, which corruption of a durable frame also does.
     */
    boolean hasDiscardedFrame();

    /**
     * Durably writes {@code data} to a file in the quarantine, which ends with it. {@code fileName} starts with a
     * partition ID and an underscore. The file is not released before the next start.
     */
    CompletableFuture<Void> writeQuarantinedFile(String fileName, long position, ByteBuffer data);

    /** Durably replaces the ID with a random one and keeps the data. Allowed only before {@link #start}. */
    CompletableFuture<Void> replaceId();

    /** Durably stores {@code formationId}, then starts the WAL writer, checkpoints and retention. */
    CompletableFuture<Void> start(long formationId);

    /**
     * Stores {@code version} with the next WAL frame, no later than any log operation that follows this call. It is any
     * number that increases with the metadata.
     */
    void recordMetadataVersion(long version);

    /** Causes a WAL frame, after which {@link #getMetadataVersion} has the recorded value. Allowed only after start. */
    CompletableFuture<Void> syncMetadataVersion();

    /** Stores {@code brokerIds} in the background, ahead of paced work. Allowed only after {@link #start}. */
    void recordKnownBrokerIds(List<Integer> brokerIds);

    /**
     * Lets the directory delete the files that recovery could not use, unless they may have records of a partition that
     * no other replica is known to hold. {@code unconfirmedPartitions} runs on an I/O thread, and only if there are
     * such files.
     */
    void releaseQuarantinedFiles(Supplier<Set<PartitionId>> unconfirmedPartitions);

    /** Returns the logs of one shard. The result belongs to that shard's event loop. */
    LogStore getLogStore(int shardIndex);

    /**
     * Writes a checkpoint if the next start would otherwise have to write segments again. Completes within 3 s, and
     * never fails.
     */
    CompletableFuture<Void> shortenReplay();

    /** Writes the pending WAL entries and closes the files. */
    CompletableFuture<Void> close();
}
