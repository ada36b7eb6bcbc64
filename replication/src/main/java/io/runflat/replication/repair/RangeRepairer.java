package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.RecordBatches;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.protocol.RepairResponse;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.LogDamage;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs one replica from its peers, in sweeps over the log's corrupt ranges. A step asks the peers for one offset in turn
 * and writes the first answer. Offsets are lost only if every other replica has answered that it lacks them: a peer that is
 * down may hold the last copy. Sweeps repeat, with a backoff, while any range is corrupt.
 */
public final class RangeRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(RangeRepairer.class);
    private static final long MIN_BACKOFF_MS = 100;
    private static final long MAX_BACKOFF_MS = 5_000;
    /** A stalled or failed directory must not hold the shard's other repairs. */
    private static final long WRITE_TIMEOUT_MS = 10_000;

    private final ReplicaState replica;
    private final ShardContext shard;
    private final PartitionLog log;
    private final LogDamage damage;
    private final RepairScheduler scheduler;
    private @Nullable RepairClient client;
    private @Nullable ScheduledTask nextSweep;
    private boolean sweepRunning;
    private boolean stopped;
    private long backoffMs = MIN_BACKOFF_MS;
    private long repairedBytes;

    public RangeRepairer(ReplicaState replica, RepairScheduler scheduler) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.log = replica.getLog();
        this.damage = log.getDamage();
        this.scheduler = scheduler;
    }

    /** Starts at once if the log has a corrupt range. */
    public void requestRepair() {
        backoffMs = MIN_BACKOFF_MS;
        startSweep();
    }

    public void stop() {
        stopped = true;
        closeClient();
    }

    private void startSweep() {
        if (!sweepRunning && !stopped && damage.findCorruptRange(0) != null) {
            if (nextSweep != null) {
                nextSweep.cancel();
            }
            sweepRunning = true;
            scheduler.submitStep(() -> startStep(0));
        }
    }

    private void startStep(long fromOffset) {
        OffsetRange range = damage.findCorruptRange(fromOffset);
        if (range == null || stopped || replica.getDirectory().getHealth() == DirectoryHealth.FAILED) {
            scheduler.completeStep();
            finishSweep();
        } else {
            new Step(Math.max(fromOffset, range.startOffset()), range.endOffset()).askNextPeer();
        }
    }

    private void finishSweep() {
        sweepRunning = false;
        closeClient();
        if (repairedBytes > 0) {
            LOG.warn("Repaired {} with {} bytes from its peers", replica, repairedBytes);
            repairedBytes = 0;
        }
        if (!stopped && damage.findCorruptRange(0) != null) {
            nextSweep = shard.getLoop().scheduleMs(backoffMs, this::startSweep);
            backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
        }
    }

    private void closeClient() {
        RepairClient previous = client;
        client = null;
        if (previous != null) {
            previous.close();
        }
    }

    /** The peer of the last step comes first, then ISR members, and among them those without known damage. */
    private List<BrokerInfo> listPeers() {
        PartitionInfo info = replica.getInfo();
        return info.replicas().stream()
                .filter(brokerId -> brokerId != shard.getBrokerId())
                .map(shard::findBroker)
                .filter(Objects::nonNull)
                .filter(peer -> !peer.fenced())
                .sorted(Comparator.comparing((BrokerInfo peer) -> client == null || !client.isConnectedTo(peer.id()))
                        .thenComparing(peer -> !info.isr().contains(peer.id()))
                        .thenComparing(peer -> peer.hasDamagedReplica(replica.getId())))
                .toList();
    }

    /** Returns the length of the prefix that matches this log: batches at the same epoch and offset are identical. */
    private int measureMatchingBatches(ByteBuf batches, long requestedOffset) {
        int index = batches.readerIndex();
        long offset = RecordBatches.getBaseOffset(batches, index);
        if (offset > Math.max(requestedOffset, log.getStartOffset())) {
            return 0;
        }
        while (RecordBatches.isValid(batches, index, batches.writerIndex())
                && !RecordBatches.isPlaceholder(batches, index)
                && RecordBatches.getBaseOffset(batches, index) == offset
                && RecordBatches.getLeaderEpoch(batches, index)
                        == log.getEpochHistory().findEpochOfOffset(offset)) {
            offset = RecordBatches.getEndOffset(batches, index);
            index += RecordBatches.getSize(batches, index);
        }
        return index - batches.readerIndex();
    }

    private final class Step {
        private final long offset;
        private final long rangeEndOffset;
        private final Iterator<BrokerInfo> peers = listPeers().iterator();
        /** The replicas that have no good copy from {@link #offset} to {@link #missingEndOffset}. */
        private final Set<Integer> lackingBrokerIds = new HashSet<>(Set.of(shard.getBrokerId()));

        private long missingEndOffset;
        private boolean completed;

        Step(long offset, long rangeEndOffset) {
            this.offset = offset;
            this.rangeEndOffset = rangeEndOffset;
            this.missingEndOffset = rangeEndOffset;
        }

        void askNextPeer() {
            if (stopped || !isCorrupt()) {
                completeRequest(offset);
            } else if (peers.hasNext()) {
                BrokerInfo peer = peers.next();
                RepairClient connected = client;
                if (connected == null || !connected.isConnectedTo(peer.id())) {
                    closeClient();
                    connected = scheduler.connectToPeer(peer, replica.getId());
                    client = connected;
                }
                connected.requestBatches(offset, (response, batches) -> handleResponse(peer.id(), response, batches));
            } else {
                if (lackingBrokerIds.containsAll(replica.getInfo().replicas())) {
                    declareLoss(new OffsetRange(offset, missingEndOffset));
                }
                completeRequest(missingEndOffset);
            }
        }

        private void handleResponse(int peerId, RepairResponse response, ByteBuf batches) {
            if (response.startOffset() > Math.max(offset, log.getStartOffset())) {
                // Retention or an explicit deletion has already given up the data below that offset.
                CodeProbes.recordHit("replication.repair_below_peer_start");
                log.advanceStartOffset(Math.min(response.startOffset(), log.getCommittedOffset()), () -> {});
            }
            boolean hasBatch = RecordBatches.isValid(batches, batches.readerIndex(), batches.writerIndex());
            int length = hasBatch ? measureMatchingBatches(batches, offset) : 0;
            if (length > 0 && isCorrupt()) {
                writeBatches(batches.slice(batches.readerIndex(), length));
                return;
            }
            // Batches that do not match are an uncommitted suffix of another epoch.
            long peerMissingEnd = hasBatch ? Long.MAX_VALUE : response.missingEndOffset();
            if (peerMissingEnd > offset) {
                lackingBrokerIds.add(peerId);
                missingEndOffset = Math.min(missingEndOffset, peerMissingEnd);
            }
            askNextPeer();
        }

        private void writeBatches(ByteBuf batches) {
            int sizeBytes = batches.readableBytes();
            ScheduledTask timeout = shard.getLoop().scheduleMs(WRITE_TIMEOUT_MS, () -> completeRequest(rangeEndOffset));
            damage.repairRange(batches, () -> {
                timeout.cancel();
                if (isCorrupt()) {
                    completeRequest(rangeEndOffset);
                } else {
                    CodeProbes.recordHit("replication.range_repaired");
                    repairedBytes += sizeBytes;
                    completeRequest(offset);
                }
            });
        }

        private void declareLoss(OffsetRange range) {
            OffsetRange known = damage.findLostRange(offset);
            if (known == null || known.startOffset() > offset || known.endOffset() < range.endOffset()) {
                CodeProbes.recordHit("replication.range_lost");
                LOG.error(
                        "No replica of {} has a good copy of {}. Consumers get CORRUPT_MESSAGE there, until they seek to"
                                + " offset {} or the records below it are deleted",
                        replica,
                        range,
                        range.endOffset());
                damage.markLost(range);
                replica.notifyListeners();
            }
        }

        private boolean isCorrupt() {
            OffsetRange range = damage.findCorruptRange(offset);
            return range != null && range.containsOffset(offset);
        }

        private void completeRequest(long nextOffset) {
            if (!completed) {
                completed = true;
                scheduler.submitStep(() -> startStep(nextOffset));
                scheduler.completeStep();
            }
        }
    }
}
