package io.runflat.replication.state;

import io.runflat.common.EventLoop;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.MetadataDelta;
import io.runflat.metadata.NetworkMinority;
import io.runflat.storage.RemoteLogStore;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What all replicas of one shard share: identity, metadata, time and listener notification. */
public final class ShardContext {
    /** The responses of all followers let a leader serve reads for this long without the controller's lease. */
    public static final long FOLLOWER_LEASE_MS = 1_000;

    private static final long NOT_REGISTERED = -1;

    private static final int DELAY_SMOOTHING_SAMPLES = 8;

    /** Bounds the effect of one pause of a follower. */
    private static final long MAX_DELAY_SAMPLE_NANOS = 50_000_000;

    private final int brokerId;
    private final EventLoop loop;
    private final Ticker ticker;
    private final CatchUpThrottle leaderThrottle;
    private final CatchUpThrottle followerThrottle;
    private final long maxCatchUpBytes;
    private final StepPacer handoverPacer = new StepPacer(/* growthFactor= */ 5, /* lastStep= */ 3);
    private final RampPacer rejoinPacer = new RampPacer(/* maxDelayMs= */ 4_000, /* halfDelayCount= */ 100);
    private final ArrayDeque<ReplicaState> changedReplicas = new ArrayDeque<>();
    private final Set<ReadBarrier> waitingBarriers = new LinkedHashSet<>();
    private final ArrayDeque<ReadBarrier> changedBarriers = new ArrayDeque<>();
    private final CoalescedTask notification;
    private final ReadBarrier leaseBarrier;
    private final ShardTopics topics = new ShardTopics();
    private ClusterImage image = ClusterImage.EMPTY;
    private long brokerEpoch = NOT_REGISTERED;
    private long followerDelayNanos;
    private long pacingIntervalNanos;
    private long aclVersion;
    private volatile @Nullable RemoteLogStore remoteStore;
    private final AtomicLong uploadBacklogBytes = new AtomicLong();

    private volatile long leaseExpiryNanos;
    private volatile long leaseStartNanos;

    /** The longest duration of a lease. One thread writes it. */
    private volatile long leaseDurationNanos;

    private volatile boolean hasWaitingBarriers;
    private volatile boolean readsStopped;
    private volatile boolean isolated;
    private volatile @Nullable NetworkMinority minority;

    public ShardContext(
            int brokerId,
            EventLoop loop,
            CatchUpThrottle leaderThrottle,
            CatchUpThrottle followerThrottle,
            long maxCatchUpBytes) {
        this.maxCatchUpBytes = maxCatchUpBytes;
        this.leaderThrottle = leaderThrottle;
        this.followerThrottle = followerThrottle;
        this.brokerId = brokerId;
        this.loop = loop;
        this.leaseExpiryNanos = loop.getClock().getMonotonicNanos();
        this.ticker = new Ticker(loop);
        this.notification = new CoalescedTask(loop, this::notifyListeners);
        this.leaseBarrier = new ReadBarrier(this, this::hasLeaseFromAfter);
    }

    public int getBrokerId() {
        return brokerId;
    }

    /** The epoch of this process's registration, which the first image contains. */
    public long getBrokerEpoch() {
        return brokerEpoch;
    }

    /** Returns false once another process has registered under this broker's ID. */
    public boolean isCurrentIncarnation() {
        BrokerInfo self = findBroker(brokerId);
        return self != null && self.epoch() == brokerEpoch;
    }

    public EventLoop getLoop() {
        return loop;
    }

    public Ticker getTicker() {
        return ticker;
    }

    public StepPacer getHandoverPacer() {
        return handoverPacer;
    }

    /** Paces the subscriptions of the followers in a directory that is no longer degraded. */
    public RampPacer getRejoinPacer() {
        return rejoinPacer;
    }

    public CatchUpThrottle getLeaderThrottle() {
        return leaderThrottle;
    }

    public CatchUpThrottle getFollowerThrottle() {
        return followerThrottle;
    }

    /** Runs {@code action}, inline if possible, once {@code throttle} has no deficit or no longer applies. */
    public void waitForThrottle(CatchUpThrottle throttle, BooleanSupplier applies, Runnable action) {
        BooleanSupplier isWaiting = () -> {
            if (applies.getAsBoolean() && !throttle.tryAcquire(image.overrides(), 0)) {
                return true;
            }
            action.run();
            return false;
        };
        if (isWaiting.getAsBoolean()) {
            ticker.createTask(isWaiting).activate();
        }
    }

    /** A follower with a larger backlog joins at the high watermark. */
    public long getMaxCatchUpBytes() {
        return maxCatchUpBytes;
    }

    /** Thread-safe. Precedes the first image. */
    public void setRemoteStore(RemoteLogStore store) {
        remoteStore = store;
    }

    /** Returns null if the broker has no object store. */
    public @Nullable RemoteLogStore findRemoteStore() {
        return remoteStore;
    }

    public void addUploadBacklogBytes(long sizeBytes) {
        uploadBacklogBytes.addAndGet(sizeBytes);
    }

    /** The committed bytes of this shard's tiered leaders that are in no object. Thread-safe. */
    public long getUploadBacklogBytes() {
        return uploadBacklogBytes.get();
    }

    /** See {@link Ticker}. */
    public long getTimeMs() {
        return ticker.getTimeMs();
    }

    /** Thread-safe. */
    public void renewLease(long expiryNanos, long durationNanos) {
        leaseDurationNanos = Math.max(leaseDurationNanos, durationNanos);
        leaseStartNanos = expiryNanos - durationNanos;
        leaseExpiryNanos = expiryNanos;
        if (hasWaitingBarriers) {
            loop.execute(() -> waitingBarriers.forEach(ReadBarrier::scheduleCheck));
        }
    }

    /** Waits for {@link #hasLeaseFromAfter} with the periodic heartbeats. */
    public ReadBarrier getLeaseBarrier() {
        return leaseBarrier;
    }

    public long getLeaseDurationMs() {
        return TimeUnit.NANOSECONDS.toMillis(leaseDurationNanos);
    }

    /** Returns for how long a replica may serve reads after the last message from the controller or its followers. */
    public long getMaxReadLeaseMs() {
        long leaseMs = Math.max(getLeaseDurationMs(), FOLLOWER_LEASE_MS);
        // The margin covers the heartbeat's round trip, one tick and clock drift.
        return leaseMs + leaseMs / 8;
    }

    /** Reads the clock and not the ticker, because a pause of this process must end the lease. */
    public boolean hasLease() {
        return loop.getClock().getMonotonicNanos() - leaseExpiryNanos < 0;
    }

    /** Returns whether the lease was granted after {@code timeNanos}, so that the image has every earlier election. */
    public boolean hasLeaseFromAfter(long timeNanos) {
        return hasLease() && leaseStartNanos - timeNanos >= 0;
    }

    /** Thread-safe. */
    public void stopReads() {
        readsStopped = true;
    }

    /** Records how long a follower took to answer a message of live data. */
    public void recordFollowerDelay(long delayNanos) {
        followerDelayNanos +=
                (Math.clamp(delayNanos, 0, MAX_DELAY_SAMPLE_NANOS) - followerDelayNanos) / DELAY_SMOOTHING_SAMPLES;
    }

    /** The recent average over all followers. */
    public long getFollowerDelayNanos() {
        return followerDelayNanos;
    }

    /** The shortest time between two packets of a replication socket. It is 0 unless packets wait in queues. */
    public long getPacingIntervalNanos() {
        return pacingIntervalNanos;
    }

    public void setPacingIntervalNanos(long intervalNanos) {
        pacingIntervalNanos = intervalNanos;
    }

    /** Thread-safe. */
    public void setIsolated(boolean newIsolated) {
        isolated = newIsolated;
    }

    /** See {@link io.runflat.replication.Shards#isIsolated}. Thread-safe. */
    public boolean isIsolated() {
        return isolated;
    }

    /** Thread-safe. */
    public void setMinority(@Nullable NetworkMinority newMinority) {
        minority = newMinority;
    }

    /** See {@link io.runflat.replication.Shards#getMinority}. Thread-safe. */
    public @Nullable NetworkMinority getMinority() {
        return minority;
    }

    public boolean areReadsStopped() {
        return readsStopped;
    }

    public ClusterImage getImage() {
        return image;
    }

    /** A metadata version since which the ACLs have not changed. */
    public long getAclVersion() {
        return aclVersion;
    }

    @SuppressWarnings("ReferenceEquality") // Images share their unchanged parts.
    public void setImage(ClusterImage image, MetadataDelta delta) {
        topics.applyDelta(delta);
        if (brokerEpoch == NOT_REGISTERED
                || image.security().acls() != this.image.security().acls()) {
            aclVersion = image.version();
        }
        this.image = image;
        if (brokerEpoch == NOT_REGISTERED) {
            brokerEpoch = Objects.requireNonNull(
                            findBroker(brokerId), "The first image lacks this broker's registration")
                    .epoch();
        }
    }

    public boolean isFenced(int id) {
        BrokerInfo broker = findBroker(id);
        return broker != null && broker.fenced();
    }

    public @Nullable BrokerInfo findBroker(int id) {
        return image.brokers().get(id);
    }

    ShardTopics getTopics() {
        return topics;
    }

    void scheduleNotification(ReplicaState replica) {
        changedReplicas.add(replica);
        notification.requestRun();
    }

    void addWaitingBarrier(ReadBarrier barrier) {
        waitingBarriers.add(barrier);
        hasWaitingBarriers = true;
    }

    void removeWaitingBarrier(ReadBarrier barrier) {
        waitingBarriers.remove(barrier);
        hasWaitingBarriers = !waitingBarriers.isEmpty();
    }

    void scheduleBarrierCheck(ReadBarrier barrier) {
        changedBarriers.add(barrier);
        notification.requestRun();
    }

    private void notifyListeners() {
        for (int remaining = changedBarriers.size(); remaining > 0; remaining--) {
            changedBarriers.remove().completeConfirmedWaiters();
        }
        for (int remaining = changedReplicas.size(); remaining > 0; remaining--) {
            changedReplicas.remove().runListeners();
        }
    }
}
