package io.runflat.controller;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.storage.BackgroundLimit;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.DeferralLevel;
import io.runflat.storage.LogStore;
import io.runflat.storage.VolumeSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A directory without logs, whose state the test sets. */
final class TestDirectory implements DataDirectory {
    List<PartitionId> damagedPartitions = List.of();
    private final RandomGenerator random;
    DirectoryId id;
    DirectoryHealth health = DirectoryHealth.HEALTHY;
    long formationId;
    long metadataVersion;
    List<Integer> knownBrokerIds = List.of();
    long durableSequence;
    boolean started;

    /** The result of each write of the identity. */
    CompletableFuture<Void> identityWrite = CompletableFuture.completedFuture(null);

    /** A recorded metadata version is durable once this has completed. */
    CompletableFuture<Void> versionWrite = CompletableFuture.completedFuture(null);

    Runnable failureListener = () -> {};

    TestDirectory(RandomGenerator random) {
        this.random = random;
        this.id = DirectoryId.generate(random);
    }

    /** Returns the directory as a new process would find it now. */
    TestDirectory createCopy() {
        TestDirectory copy = new TestDirectory(random);
        copy.id = id;
        copy.formationId = formationId;
        copy.metadataVersion = metadataVersion;
        copy.knownBrokerIds = knownBrokerIds;
        copy.durableSequence = durableSequence;
        return copy;
    }

    @Override
    public boolean hasDiscardedFrame() {
        return false;
    }

    @Override
    public CompletableFuture<Void> writeQuarantinedFile(String fileName, long position, ByteBuffer data) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getSpareBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public long getBacklogLimitBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean hasMostOfReserve() {
        return true;
    }

    @Override
    public boolean hasSpareSpace() {
        return true;
    }

    @Override
    public BackgroundLimit getBackgroundLimit() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getPinnedBytes() {
        return 0;
    }

    @Override
    public Path getPath() {
        return Path.of("data");
    }

    @Override
    public DirectoryId getId() {
        return id;
    }

    @Override
    public long getFormationId() {
        return formationId;
    }

    @Override
    public long getMetadataVersion() {
        return metadataVersion;
    }

    @Override
    public long getDurableSequence() {
        return durableSequence;
    }

    @Override
    public DirectoryHealth getHealth() {
        return health;
    }

    @Override
    public void addFailureListener(Runnable listener) {
        failureListener = listener;
    }

    @Override
    public CompletableFuture<Void> replaceId() {
        if (started) {
            throw new IllegalStateException("replaceId was called after start");
        }
        return identityWrite.thenRun(() -> id = DirectoryId.generate(random));
    }

    @Override
    public CompletableFuture<Void> start(long newFormationId) {
        return identityWrite.thenRun(() -> {
            formationId = newFormationId;
            started = true;
        });
    }

    @Override
    public void failDirectory(IOException cause) {
        health = DirectoryHealth.FAILED;
        identityWrite.completeExceptionally(cause);
    }

    @Override
    public List<PartitionId> getDamagedPartitions() {
        return damagedPartitions;
    }

    @Override
    public VolumeSpace getVolumeSpace() {
        return VolumeSpace.UNKNOWN;
    }

    @Override
    public long getScrubAgeMs() {
        return 0;
    }

    @Override
    public DeferralLevel getDeferralLevel() {
        return DeferralLevel.NONE;
    }

    @Override
    public long getUnsortedBytes() {
        return 0;
    }

    @Override
    public int getQuarantinedFileCount() {
        return 0;
    }

    @Override
    public void releaseQuarantinedFiles(Supplier<Set<PartitionId>> unconfirmedPartitions) {}

    @Override
    public List<Integer> getKnownBrokerIds() {
        return knownBrokerIds;
    }

    @Override
    public void recordKnownBrokerIds(List<Integer> brokerIds) {
        knownBrokerIds = brokerIds;
    }

    @Override
    public void recordMetadataVersion(long version) {
        var _ = versionWrite.thenRun(() -> metadataVersion = Math.max(metadataVersion, version));
    }

    @Override
    public CompletableFuture<Void> syncMetadataVersion() {
        return versionWrite;
    }

    @Override
    public LogStore getLogStore(int shardIndex) {
        throw new UnsupportedOperationException("The controller protocol does not use logs");
    }

    @Override
    public CompletableFuture<Void> shortenReplay() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> close() {
        return CompletableFuture.completedFuture(null);
    }
}
