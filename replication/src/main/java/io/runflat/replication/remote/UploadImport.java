package io.runflat.replication.remote;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.state.QuarantineCopy;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.UploadedLog;
import io.runflat.storage.history.HistoryExtension;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the log of a forced election's winner to the base of that election's fork, before the winner leads. It reads
 * the uploaded batches beyond the log for their producers and transactions, and stores none of them. Owned by the
 * shard's event loop, for one leader epoch.
 */
public final class UploadImport {
    private static final Logger LOG = LoggerFactory.getLogger(UploadImport.class);
    private static final long RETRY_DELAY_MS = 500;

    private final ReplicaState replica;
    private final PartitionLog log;
    private final Runnable onComplete;

    private boolean isStopped;

    public UploadImport(ReplicaState replica, Runnable onComplete) {
        this.replica = replica;
        this.log = replica.getLog();
        this.onComplete = onComplete;
    }

    /** Also true after a crash that has kept the skip of an import, but not its head. */
    public static boolean isRequired(ReplicaState replica) {
        if (!replica.hasMissedForcedElection() || !replica.getTopic().config().isTiered()) {
            return false;
        }
        List<DeletedPrefixes.Fork> forks = replica.getInfo().deletedPrefixes().forks();
        PartitionLog log = replica.getLog();
        List<AbsentRange> absent = log.getRanges().listAbsentRanges();
        return !forks.isEmpty()
                && forks.getLast().leaderEpoch() == replica.getInfo().forcedElectionEpoch()
                && (log.getEndPosition().compareTo(forks.getLast().base()) < 0
                        || (!absent.isEmpty() && absent.getLast().range().endOffset() == log.getEndOffset()));
    }

    /**
     * See {@link DeletedPrefixes#findEpochEndInLastHistory}. Only lost metadata has had epochs above the current one.
     */
    static IntFunction<LogPosition> createLastHistory(ReplicaState replica) {
        PartitionInfo info = replica.getInfo();
        return epoch -> info.deletedPrefixes().findEpochEndInLastHistory(Math.min(epoch, info.leaderEpoch()));
    }

    public void startImport() {
        LOG.warn("Replica {} has won a forced election, and leads once it has read its uploaded records", replica);
        findUploads();
    }

    public void stopImport() {
        isStopped = true;
    }

    private void findUploads() {
        RemoteLog remoteLog = replica.findRemoteLog();
        if (remoteLog == null) {
            retryLater(this::findUploads);
            return;
        }
        remoteLog.findUploadedLog(
                Math.max(0, log.getCommittedOffset() - 1),
                createLastHistory(replica),
                this::startScan,
                () -> retryLater(this::findUploads));
    }

    private void startScan(@Nullable UploadedLog uploads) {
        if (isStopped) {
            return;
        }
        if (uploads == null || !continuesLog(uploads.getHead())) {
            LOG.warn("The object store has no records of {} after {}", replica, log.getEndPosition());
            onComplete.run();
        } else {
            new Scan(uploads).readPieces();
        }
    }

    private boolean continuesLog(RemoteHead head) {
        return head.getEndPosition().compareTo(log.getEndPosition()) >= 0;
    }

    private void retryLater(Runnable step) {
        replica.getShard().getLoop().scheduleMs(RETRY_DELAY_MS, () -> {
            if (!isStopped) {
                step.run();
            }
        });
    }

    /** Only a forced election that the metadata has lost can have discarded the committed records of this log. */
    private void replaceLog() {
        LOG.warn("Moving the log of {} to the quarantine, because its uploaded records have another history", replica);
        new QuarantineCopy(
                        replica.getShard().getLoop(),
                        replica.getDirectory(),
                        log,
                        log.getStartOffset(),
                        () -> isStopped,
                        isCopied -> {
                            if (isCopied) {
                                log.resetTo(LogSnapshot.createEmpty(LogPosition.EMPTY));
                            }
                            retryLater(this::findUploads);
                        })
                .startCopy();
    }

    /** Starts at the log's head, since the uploader may have lacked offsets that this log must then not evict. */
    private final class Scan {
        private final UploadedLog uploads;
        private final RemoteHead head;
        private final long committedOffset = log.getCommittedOffset();
        private final long startOffset;
        private final HistoryExtension history;
        private final List<OffsetRange> lostRanges = new ArrayList<>();

        private long nextOffset;
        private long skippedBytes;

        Scan(UploadedLog uploads) {
            this.uploads = uploads;
            this.head = uploads.getHead();
            DeletedPrefixes prefixes = replica.getInfo().deletedPrefixes();
            long deletedEndOffset = prefixes.findEndOffset(prefixes::findEpochEndInLastHistory);
            this.startOffset = Math.min(
                    head.getEndOffset(),
                    Math.max(log.getStartOffset(), Math.max(head.logStartOffset(), deletedEndOffset)));
            this.history = new HistoryExtension(log.createCommittedSnapshot(), startOffset, getTimeMs());
            RemoteHead localHead = log.getRemoteHead();
            if (localHead != null) {
                lostRanges.addAll(localHead.lostRanges());
            }
            this.nextOffset = Math.max(startOffset, localHead == null ? 0 : localHead.getEndOffset());
        }

        void readPieces() {
            if (nextOffset >= head.getEndOffset()) {
                extendLog();
                return;
            }
            uploads.readPieces(nextOffset, committedOffset, pieces -> {
                if (isStopped) {
                    return;
                }
                if (pieces.isEmpty()) {
                    retryLater(this::readPieces);
                } else if (pieces.stream()
                        .anyMatch(piece ->
                                contradictsLog(piece.markers(), piece.range().endOffset()))) {
                    replaceLog();
                } else {
                    pieces.forEach(this::addPiece);
                    readPieces();
                }
            });
        }

        /** {@code markers} are the last ones below {@code endOffset}. */
        private boolean contradictsLog(List<EpochMarker> markers, long endOffset) {
            int lastEpoch = log.getEpochHistory().findEpochOfOffset(committedOffset - 1);
            EpochMarker conflict = log.findConflictingEpochMarker(markers);
            int uploadedEpoch = markers.stream()
                    .filter(marker -> marker.offset() < committedOffset)
                    .mapToInt(EpochMarker::epoch)
                    .max()
                    .orElse(lastEpoch);
            return lastEpoch != LogPosition.NO_EPOCH
                    && ((conflict != null && conflict.epoch() <= lastEpoch)
                            || (endOffset >= committedOffset && uploadedEpoch != lastEpoch));
        }

        private void addPiece(UploadedLog.Piece piece) {
            history.addPiece(piece, getTimeMs());
            nextOffset = piece.range().endOffset();
            if (piece.batches() == null) {
                LOG.error("The object store lacks {} of {}", piece.range(), replica);
                lostRanges.add(piece.range());
            } else {
                skippedBytes += piece.batches().length;
            }
        }

        private void extendLog() {
            if (head.getEndOffset() > committedOffset) {
                if (contradictsLog(List.of(head.lastMarker()), head.getEndOffset())) {
                    replaceLog();
                    return;
                }
                CodeProbes.recordHit("replication.uploads_imported");
                log.truncateTo(
                        new LogPosition(log.getEpochHistory().findEpochOfOffset(committedOffset), committedOffset));
                log.skipTo(history.createSnapshot(head.lastMarker(), getTimeMs()), skippedBytes, startOffset);
            }
            replica.adoptRemoteHead(
                    new RemoteHead(head.entry(), head.lastMarker(), startOffset, 0, List.copyOf(lostRanges)));
            onComplete.run();
        }

        private long getTimeMs() {
            return replica.getShard().getTimeMs();
        }
    }
}
