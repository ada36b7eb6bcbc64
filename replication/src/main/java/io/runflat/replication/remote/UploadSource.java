package io.runflat.replication.remote;

import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.replication.state.PeerBatchSource;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.WorkClass;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pieces of one upload from the leader's log, or from its peers if the log lacks them or its disk is
 * degraded. Followers evict only what is uploaded, so an upload must wait for neither a backfill nor one slow disk.
 * Owned by the shard's event loop.
 */
final class UploadSource {
    private final ReplicaState replica;
    private final WorkClass workClass;

    private @Nullable PeerBatchSource peers;
    private @Nullable PieceRead currentRead;

    UploadSource(ReplicaState replica, WorkClass workClass) {
        this.replica = replica;
        this.workClass = workClass;
    }

    /** {@code callback} receives a prefix of {@code range} from either source, or else the result of the log. */
    void readPiece(OffsetRange range, Consumer<RangeData> callback) {
        PieceRead read = new PieceRead(range, callback);
        currentRead = read;
        if (replica.hasDegradedDirectory()) {
            read.readPeers();
        } else {
            read.readLog();
        }
    }

    /** Called periodically, since a read may have reached the disk before it stalled. */
    void retryStalledRead() {
        if (currentRead != null && !currentRead.isReadingPeers && replica.hasDegradedDirectory()) {
            currentRead.readPeers();
        }
    }

    /** No callback runs afterwards. */
    void close() {
        currentRead = null;
        closePeers();
    }

    private void closePeers() {
        PeerBatchSource previous = peers;
        peers = null;
        if (previous != null) {
            previous.close();
        }
    }

    /** Ends with the first records from either source, or when both have failed. */
    private final class PieceRead {
        private final OffsetRange range;
        private final Consumer<RangeData> callback;

        private boolean hasReadLog;
        private @Nullable RangeData logFailure;
        private boolean isReadingPeers;
        private boolean havePeersFailed;

        PieceRead(OffsetRange range, Consumer<RangeData> callback) {
            this.range = range;
            this.callback = callback;
        }

        void readLog() {
            hasReadLog = true;
            replica.getLog()
                    .getRanges()
                    .readRange(range.startOffset(), range.endOffset(), RangeEncoding.STORED, workClass, data -> {
                        if (data instanceof RangeData.Records) {
                            completeRead(data);
                        } else {
                            logFailure = data;
                            continueRead();
                        }
                    });
        }

        void readPeers() {
            if (peers == null) {
                peers = replica.getReader().openPeerSource();
            }
            isReadingPeers = true;
            peers.readBatches(range, result -> {
                isReadingPeers = false;
                if (result == null) {
                    havePeersFailed = true;
                    continueRead();
                    return;
                }
                CodeProbes.recordHit("replication.upload_read_from_peer");
                long endOffset = result.range().endOffset();
                OffsetRange batchRange = new OffsetRange(RecordBatches.getBaseOffset(result.batches(), 0), endOffset);
                completeRead(new RangeData.Records(result.batches(), batchRange, endOffset, result.times()));
                result.batches().release();
            });
        }

        private void continueRead() {
            if (!equals(currentRead) || isReadingPeers) {
                return;
            }
            if (!hasReadLog) {
                readLog();
            } else if (!havePeersFailed) {
                readPeers();
            } else if (logFailure != null) {
                completeRead(logFailure);
            }
        }

        private void completeRead(RangeData data) {
            if (equals(currentRead)) {
                currentRead = null;
                if (isReadingPeers) {
                    closePeers();
                }
                callback.accept(data);
            }
        }
    }
}
