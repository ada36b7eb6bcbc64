package io.runflat.groups.model;

import io.runflat.common.CodeProbes;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The estimated heap of a broker's groups, members and offsets, or of its transactional IDs, on leaders and followers.
 * Thread-safe.
 *
 * <p>Only coordinators ask for admission. A follower discards its copy of a partition while the limit is exceeded, and
 * that copy still counts for admission, because any election needs it again.
 *
 * <p>At the limit, JoinGroup gets {@code GROUP_MAX_SIZE_REACHED}, SyncGroup {@code MESSAGE_TOO_LARGE} and OffsetCommit
 * {@code INVALID_COMMIT_OFFSET_SIZE}. Heartbeats, deletions and new values for existing offsets work at the limit, also
 * beside a refused partition; longer metadata may use a further quarter.
 */
public final class GroupMemory {
    private static final Logger LOG = LoggerFactory.getLogger(GroupMemory.class);

    private final long limitBytes;
    private final String rejectionFormat;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong unloadedBytes = new AtomicLong();
    private final AtomicBoolean rejectionReported = new AtomicBoolean();

    /** One owner's share of the memory. Not thread-safe. */
    public final class Reservation {
        private long reservedBytes;
        private long ownUnloadedBytes;

        public void setBytes(long byteCount) {
            if (byteCount != reservedBytes
                    && usedBytes.addAndGet(byteCount - reservedBytes) + unloadedBytes.get() < limitBytes / 2) {
                rejectionReported.set(false);
            }
            reservedBytes = byteCount;
        }

        public void addBytes(long byteCount) {
            setBytes(reservedBytes + byteCount);
        }

        /** For a store. Until it {@code isComplete} again, its earlier size counts for admission. */
        public void setLoadedBytes(long byteCount, boolean isComplete) {
            long missingBytes = isComplete ? 0 : Math.max(reservedBytes + ownUnloadedBytes - byteCount, 0);
            if (missingBytes != ownUnloadedBytes) {
                unloadedBytes.addAndGet(missingBytes - ownUnloadedBytes);
                ownUnloadedBytes = missingBytes;
            }
            setBytes(byteCount);
        }

        /** Returns whether the used memory exceeds the limit, and a release of this share would lower it. */
        public boolean contributesToExcess() {
            return reservedBytes > 0 && usedBytes.get() > limitBytes;
        }

        public void releaseBytes() {
            setLoadedBytes(0, /* isComplete= */ true);
        }
    }

    private GroupMemory(long limitBytes, String rejectionFormat) {
        this.limitBytes = limitBytes;
        this.rejectionFormat = rejectionFormat;
    }

    public static GroupMemory createForGroups(long limitBytes) {
        return new GroupMemory(
                limitBytes,
                "Consumer groups use {} bytes of group.memory.bytes={}. New groups are refused above three"
                        + " quarters of it, and new members, assigned partitions and offsets above all of it");
    }

    /** Transactional IDs count as groups, and their participants as members. */
    public static GroupMemory createForTransactions(long limitBytes) {
        return new GroupMemory(
                limitBytes,
                "Transactions use {} bytes of transaction.memory.bytes={}. New transactional IDs are refused above three"
                        + " quarters of it, and new partitions of a transaction above all of it");
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    public Reservation reserveBytes(long byteCount) {
        Reservation reservation = new Reservation();
        reservation.setBytes(byteCount);
        return reservation;
    }

    /** New values of existing offsets may have longer metadata, for which they get a quarter above the limit. */
    public boolean admitUpdate(long growthBytes) {
        return growthBytes <= 0 || getChargedBytes() + growthBytes - limitBytes <= limitBytes / 4;
    }

    /** New groups leave the last quarter to the existing ones. A request that adds nothing is always admitted. */
    public boolean admitGrowth(long growthBytes, boolean createsGroup) {
        if (growthBytes <= 0 || getChargedBytes() + growthBytes <= (createsGroup ? limitBytes / 4 * 3 : limitBytes)) {
            return true;
        }
        CodeProbes.recordHit("groups.memory_exhausted");
        if (!rejectionReported.getAndSet(true)) {
            LOG.warn(rejectionFormat, getChargedBytes(), limitBytes);
        }
        return false;
    }

    private long getChargedBytes() {
        return usedBytes.get() + unloadedBytes.get();
    }
}
