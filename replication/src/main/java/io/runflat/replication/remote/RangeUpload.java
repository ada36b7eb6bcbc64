package io.runflat.replication.remote;

import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.LostRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteUpload;
import io.runflat.storage.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies a prefix of a range of committed offsets into one object. It ends early at an offset that no replica supplies
 * now. Owned by the shard's event loop.
 */
final class RangeUpload {
    private final PartitionLog log;
    private final int leaderEpoch;
    private final OffsetRange range;
    private final long rangeCommitTimeMs;
    private final UploadSource source;
    private final Consumer<@Nullable RemoteHead> callback;
    private final @Nullable RemoteHead previousHead;
    /** No object need have the offsets below it, so the head must carry this value, and not the committed log start. */
    private final long logStartOffset;

    private final long firstBatchOffset;
    private final List<OffsetRange> lostRanges = new ArrayList<>();

    private @Nullable RemoteUpload upload;
    private long commitTimeMs;
    private boolean aborted;

    /**
     * @param range starts at the log's head or its start, whichever is higher
     * @param rangeCommitTimeMs an upper bound of the cluster time at which {@code range} was committed
     * @param callback receives the head of the verified object, or null if no offset could be read
     */
    RangeUpload(
            ReplicaState replica,
            OffsetRange range,
            long rangeCommitTimeMs,
            WorkClass workClass,
            Consumer<@Nullable RemoteHead> callback) {
        this.log = replica.getLog();
        this.leaderEpoch = replica.getInfo().leaderEpoch();
        this.range = range;
        this.rangeCommitTimeMs = rangeCommitTimeMs;
        this.source = new UploadSource(replica, workClass);
        this.callback = callback;
        this.previousHead = log.getRemoteHead();
        this.logStartOffset = log.getStartOffset();
        this.firstBatchOffset = log.createOutline().firstBatchOffset();
        if (previousHead != null) {
            previousHead.lostRanges().stream()
                    .filter(lost -> lost.endOffset() > logStartOffset)
                    .forEach(lostRanges::add);
        }
    }

    void start(RemoteLog remoteLog, long expectedBytes) {
        boolean hasPredecessor = previousHead != null && previousHead.getEndOffset() > logStartOffset;
        remoteLog.startUpload(
                hasPredecessor ? previousHead : null, range.startOffset(), leaderEpoch, expectedBytes, started -> {
                    upload = started;
                    if (aborted) {
                        started.abortUpload();
                    } else {
                        readNextPiece(started);
                    }
                });
    }

    /** Returns whether the log start has since passed the previous object, whose footer may then never be readable. */
    boolean isOutdated() {
        return log.getStartOffset() > logStartOffset && log.getStartOffset() >= range.startOffset();
    }

    /** See {@link UploadSource#retryStalledRead}. */
    void retryStalledRead() {
        source.retryStalledRead();
    }

    /** The callback does not run afterwards. */
    void abort() {
        aborted = true;
        source.close();
        if (upload != null) {
            upload.abortUpload();
        }
    }

    private void readNextPiece(RemoteUpload target) {
        long offset = target.getEndOffset();
        if (offset >= range.endOffset() || target.isFull()) {
            finishUpload(target);
            return;
        }
        source.readPiece(new OffsetRange(offset, range.endOffset()), data -> {
            if (appendPiece(target, offset, data)) {
                readNextPiece(target);
            } else {
                finishUpload(target);
            }
        });
    }

    private boolean appendPiece(RemoteUpload target, long offset, RangeData data) {
        if (data instanceof RangeData.Records records && records.range().containsOffset(offset)) {
            target.appendData(records.data(), records.range());
            commitTimeMs = selectCommitTimeMs(records.times().writeTimeMs());
            return true;
        }
        OffsetRange lost = log.getDamage().findLostRange(offset);
        if (!(data instanceof RangeData.Missing) || lost == null || !lost.containsOffset(offset)) {
            return false;
        }
        CodeProbes.recordHit("replication.lost_range_uploaded");
        LostRange description = log.getDamage().describeLostRange(offset, range.endOffset());
        target.appendLostRange(description);
        lostRanges.add(description.range());
        commitTimeMs = rangeCommitTimeMs;
        return true;
    }

    /** A segment's write time is the tighter bound for old records, whose retention would otherwise start again. */
    private long selectCommitTimeMs(long writeTimeMs) {
        return rangeCommitTimeMs == ClusterTime.UNKNOWN_MS || ClusterTime.isSameTimeline(writeTimeMs, rangeCommitTimeMs)
                ? Math.min(writeTimeMs, rangeCommitTimeMs)
                : rangeCommitTimeMs;
    }

    private void finishUpload(RemoteUpload target) {
        source.close();
        long endOffset = target.getEndOffset();
        if (endOffset <= Math.max(range.startOffset(), log.getStartOffset())) {
            target.abortUpload();
            callback.accept(null);
            return;
        }
        RemoteUpload.Summary summary = new RemoteUpload.Summary(
                log.listEpochMarkers(new OffsetRange(range.startOffset(), endOffset)), commitTimeMs, logStartOffset);
        target.commitUpload(
                summary,
                head -> callback.accept(new RemoteHead(
                        head.entry(), head.lastMarker(), logStartOffset, firstBatchOffset, List.copyOf(lostRanges))));
    }
}
