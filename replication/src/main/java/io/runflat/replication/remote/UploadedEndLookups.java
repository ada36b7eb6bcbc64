package io.runflat.replication.remote;

import io.runflat.common.LogPosition;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteLog;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the position to which an {@link UploadImport} would extend each tiered log of a shard whose election waits.
 * Only a forced election uses the results. Owned by the shard's event loop.
 */
public final class UploadedEndLookups {
    /** Most elections end earlier, and send no request to the store. */
    private static final long START_DELAY_MS = 1_000;

    private static final int MAX_RUNNING_COUNT = 4;

    private static final class Lookup {
        final ReplicaState replica;
        final int leaderEpoch;

        @Nullable
        LogPosition result;

        Lookup(ReplicaState replica) {
            this.replica = replica;
            this.leaderEpoch = replica.getInfo().leaderEpoch();
        }

        boolean hasElectionEnded() {
            return replica.getInfo().leaderEpoch() != leaderEpoch;
        }
    }

    private final Map<ReplicaState, Lookup> lookupsByReplica = new HashMap<>();
    private final Queue<Lookup> queue = new ArrayDeque<>();
    private int runningCount;

    /** Returns null until the store has responded. Each call repeats a lookup that has failed. */
    public @Nullable LogPosition findUploadedEnd(ReplicaState replica, long waitedMs) {
        if (!replica.getTopic().config().isTiered()
                || replica.getShard().getImage().clusterVersion() < ClusterVersion.UPLOAD_IMPORT) {
            return null;
        }
        if (!isInLastHistory(replica)) {
            return replica.getLog().getEndPosition();
        }
        Lookup lookup = lookupsByReplica.get(replica);
        if (lookup != null && !lookup.hasElectionEnded()) {
            return lookup.result;
        }
        if (waitedMs >= START_DELAY_MS && replica.findRemoteLog() != null) {
            lookup = new Lookup(replica);
            lookupsByReplica.put(replica, lookup);
            queue.add(lookup);
            startLookups();
        }
        return null;
    }

    /** Forgets the lookups of all replicas but those for which {@code isWaiting} holds. */
    public void retainReplicas(Predicate<ReplicaState> isWaiting) {
        lookupsByReplica.keySet().removeIf(isWaiting.negate());
    }

    /** No upload of the last history continues a log that has committed discarded records. */
    private static boolean isInLastHistory(ReplicaState replica) {
        PartitionInfo info = replica.getInfo();
        PartitionLog log = replica.getLog();
        // A restart can lower the committed offset.
        long endOffset = replica.hasMissedForcedElection() ? log.getEndOffset() : log.getCommittedOffset();
        int epoch = log.getEpochHistory().findEpochOfOffset(endOffset - 1);
        if (info.isSearchingLogs() || epoch == LogPosition.NO_EPOCH) {
            return !info.isSearchingLogs();
        }
        LogPosition epochEnd = UploadImport.createLastHistory(replica).apply(epoch);
        return epochEnd.epoch() == epoch && endOffset <= epochEnd.offset();
    }

    private void startLookups() {
        while (runningCount < MAX_RUNNING_COUNT && !queue.isEmpty()) {
            Lookup lookup = queue.remove();
            RemoteLog remoteLog = lookup.replica.findRemoteLog();
            if (remoteLog != null && lookup.equals(lookupsByReplica.get(lookup.replica))) {
                runningCount++;
                PartitionLog log = lookup.replica.getLog();
                remoteLog.findUploadedLog(
                        log.getCommittedOffset(),
                        UploadImport.createLastHistory(lookup.replica),
                        uploads -> {
                            LogPosition end = uploads == null
                                    ? LogPosition.EMPTY
                                    : uploads.getHead().getEndPosition();
                            lookup.result = end.compareTo(log.getEndPosition()) > 0 ? end : log.getEndPosition();
                            endLookup();
                        },
                        () -> {
                            lookupsByReplica.remove(lookup.replica, lookup);
                            endLookup();
                        });
            }
        }
    }

    private void endLookup() {
        runningCount--;
        startLookups();
    }
}
