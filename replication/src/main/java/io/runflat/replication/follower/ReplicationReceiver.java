package io.runflat.replication.follower;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordStage;
import io.runflat.metadata.ClusterImage;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.FollowerMessages;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.CoalescedTask;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.LogOutline;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.LostRange;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.WorkClass;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The follower's end of one connection to a leader shard. It coalesces reports and returns byte credit. */
final class ReplicationReceiver implements ConnectionListener, LeaderMessages.Handler {
    /**
     * Received data that has not become durable is reported at the second multiple of this, so the shards of a thread
     * report together. A stalled disk adds up to twice this to the latency.
     */
    private static final long REPORT_STEP_NANOS = 2_000_000;

    private static final long IDLE_TIMEOUT_MS = 5_000;
    /** Bounds the leader's wait for a message while one of its own is still arriving. */
    private static final long KEEP_ALIVE_INTERVAL_MS = IDLE_TIMEOUT_MS / 2;

    private static final long UNUSED_TIMEOUT_MS = 10_000;

    private final ShardContext shard;
    private final ConnectionKind kind;
    private final Runnable closeListener;
    private final Connection connection;
    private final CoalescedTask sendTask;
    private final FragmentBuffer fragments = new FragmentBuffer();
    private final Long2ObjectHashMap<InboundStream> streams = new Long2ObjectHashMap<>();
    private final ArrayDeque<InboundStream> sendQueue = new ArrayDeque<>();

    private ClusterImage checkedImage = ClusterImage.EMPTY;
    /**
     * Processed bytes whose credit has not been released. Catch-up data counts once the background budget covers it.
     */
    private int consumedBytes;

    /** Credit that the next message returns. */
    private int releasedBytes;

    private long echoTimeNanos = FollowerMessages.NO_ECHO;
    private long echoedReceiveNanos;
    private long lastReceiveMs;
    private long lastSendMs;
    private long lastUseMs;

    private boolean closed;

    ReplicationReceiver(
            ShardContext shard,
            ConnectionKind kind,
            Function<ConnectionListener, Connection> connector,
            Runnable closeListener) {
        this.shard = shard;
        this.kind = kind;
        this.closeListener = closeListener;
        this.sendTask = new CoalescedTask(shard.getLoop(), this::sendQueued);
        this.lastReceiveMs = shard.getTimeMs();
        this.lastUseMs = shard.getTimeMs();
        this.connection = connector.apply(this);
        shard.getTicker().createTask(this::onTick).activate();
    }

    InboundStream subscribe(Follower follower, ReplicaState replica, Subscription subscription) {
        InboundStream stream = new InboundStream(this, follower, replica, subscription);
        streams.put(subscription.streamId(), stream);
        stream.requestReport(true);
        return stream;
    }

    boolean hasStream(long streamId) {
        return streams.containsKey(streamId);
    }

    private @Nullable InboundStream findReceivingStream(long streamId) {
        InboundStream stream = streams.get(streamId);
        return stream == null || stream.isSuspended() ? null : stream;
    }

    void removeStream(long streamId) {
        streams.remove(streamId);
    }

    void enqueueStream(InboundStream stream) {
        sendQueue.add(stream);
    }

    int getProtocolVersion() {
        return connection.getProtocolVersion();
    }

    void scheduleSend(boolean urgent) {
        if (urgent) {
            sendTask.requestRun();
        } else if (!sendTask.isRequested()) {
            long nowNanos = shard.getLoop().getClock().getMonotonicNanos();
            sendTask.requestRunAt((Math.floorDiv(nowNanos, REPORT_STEP_NANOS) + 2) * REPORT_STEP_NANOS);
        }
    }

    private void sendQueued() {
        if (closed) {
            return;
        }
        ByteBuf message = connection.allocateMessage(
                FollowerMessages.HEADER_SIZE + sendQueue.size() * FollowerMessages.REPORT_ENTRY_SIZE);
        if (echoTimeNanos != FollowerMessages.NO_ECHO && kind == ConnectionKind.LIVE) {
            shard.getLoop().recordStage(RecordStage.REPORT, echoedReceiveNanos);
        }
        FollowerMessages.writeHeader(message, echoTimeNanos, takeCredit());
        echoTimeNanos = FollowerMessages.NO_ECHO;
        while (!sendQueue.isEmpty()) {
            sendQueue.remove().writeEntries(message);
        }
        lastSendMs = shard.getTimeMs();
        connection.sendPaced(message, shard.getPacingIntervalNanos());
    }

    private int takeCredit() {
        releaseCredit();
        int creditBytes = releasedBytes;
        releasedBytes = 0;
        return creditBytes;
    }

    private void releaseCredit() {
        if (kind != ConnectionKind.THROTTLED
                || shard.getFollowerThrottle().tryAcquire(shard.getImage().overrides(), consumedBytes)) {
            releasedBytes += consumedBytes;
            consumedBytes = 0;
        }
    }

    private boolean onTick() {
        long nowMs = shard.getTimeMs();
        if (!streams.isEmpty()) {
            lastUseMs = nowMs;
        }
        if (findReceivingStream(fragments.getStreamId()) == null) {
            fragments.discardBatch();
        }
        if (!closed && (nowMs - lastReceiveMs > IDLE_TIMEOUT_MS || nowMs - lastUseMs > UNUSED_TIMEOUT_MS)) {
            connection.close();
            onClosed(CloseCause.FAILED);
        } else if (!closed && kind != ConnectionKind.LIVE) {
            continueCatchUp();
        }
        return !closed;
    }

    @SuppressWarnings("ReferenceEquality") // Each change of the metadata creates an image.
    private void continueCatchUp() {
        if (checkedImage != shard.getImage()) {
            checkedImage = shard.getImage();
            List.copyOf(streams.values()).forEach(stream -> stream.getFollower().checkThrottle(kind));
        }
        releaseCredit();
        if (releasedBytes > 0) {
            scheduleSend(true);
        }
    }

    @Override
    public void onMessage(ByteBuf message) {
        lastReceiveMs = shard.getTimeMs();
        consumedBytes += message.readableBytes();
        // A client's request may be waiting for the response to a message without entries, which needs no disk write.
        boolean hasEntries = message.readableBytes() > LeaderMessages.HEADER_SIZE;
        LeaderMessages.readMessage(message, connection.getProtocolVersion(), this);
        scheduleSend(kind == ConnectionKind.LIVE && (!hasEntries || consumedBytes > kind.getWindowBytes() / 2));
    }

    @Override
    public void onPartialMessage() {
        lastReceiveMs = shard.getTimeMs();
        if (lastReceiveMs - lastSendMs > KEEP_ALIVE_INTERVAL_MS) {
            scheduleSend(false);
        }
    }

    @Override
    public void onHeader(long sendTimeNanos) {
        if (echoTimeNanos == FollowerMessages.NO_ECHO) {
            echoTimeNanos = sendTimeNanos;
            echoedReceiveNanos = shard.getLoop().getClock().getMonotonicNanos();
        }
    }

    @Override
    public void onData(long streamId, int epoch, long highWatermark, ByteBuf source, int index, int length) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream != null) {
            long previousLag = stream.getLag();
            long previousEndOffset = stream.getReplica().getLog().getEndOffset();
            stream.onData(epoch, highWatermark, source, index, length);
            if (kind != ConnectionKind.LIVE) {
                long offsetCount = stream.getReplica().getLog().getEndOffset() - previousEndOffset;
                double backlogShare =
                        Math.clamp((double) (previousLag - stream.getLag()) / Math.max(1, offsetCount), 0, 1);
                chargeBacklog(stream.getReplica(), (int) (length * backlogShare));
            }
        }
    }

    @Override
    public void onFragment(long streamId, int batchBytes, int position, ByteBuf fragment) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream == null) {
            return;
        }
        scheduleSend(true);
        ByteBuf batch = fragments.addFragment(connection, streamId, batchBytes, position, fragment);
        if (batch != null) {
            try {
                stream.onReassembledBatch(batch);
            } finally {
                batch.release();
            }
        }
    }

    @Override
    public void onSnapshotPiece(long streamId, SnapshotPiece piece) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream == null) {
            return;
        }
        if (kind != ConnectionKind.LIVE) {
            chargeBacklog(stream.getReplica(), piece.history().length);
        }
        LogSnapshot snapshot = stream.getReplica().getLog().receiveSnapshotPiece(piece);
        if (snapshot != null) {
            stream.onSnapshot(snapshot);
        }
    }

    @Override
    public void onSkip(long streamId, long absentBytes, long startOffset) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream != null) {
            stream.onSkip(absentBytes, startOffset);
        }
    }

    @Override
    public void onLostRange(long streamId, LostRange lost) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream != null) {
            stream.onLostRange(lost);
        }
    }

    @Override
    public void onLogStart(long streamId, long startOffset) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream != null) {
            stream.onLogStart(startOffset);
        }
    }

    @Override
    public void onRemoteHead(long streamId, RemoteHead head) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream != null) {
            stream.onRemoteHead(head);
        }
    }

    @Override
    public void onEpochMarkerId(long streamId, long markerId) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream != null) {
            stream.setEpochMarkerId(markerId);
        }
    }

    @Override
    public void onLogOutline(long streamId, LogOutline outline) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream != null) {
            stream.getFollower().onLogOutline(outline);
        }
    }

    @Override
    public void onCompactionOffsets(long streamId, long purgeOffset, long cleanOffset) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream != null) {
            stream.getFollower().onCompactionOffsets(purgeOffset, cleanOffset);
        }
    }

    @Override
    public void onConfirmation(long streamId, long highWatermark) {
        InboundStream stream = findReceivingStream(streamId);
        if (stream != null) {
            stream.onConfirmation(highWatermark);
        }
    }

    @Override
    public void onDiverged(long streamId, LogPosition epochEnd) {
        InboundStream stream = streams.remove(streamId);
        if (stream != null) {
            stream.getFollower().onDiverged(epochEnd);
        }
    }

    @Override
    public void onStreamClosed(long streamId, ConnectionKind nextKind) {
        InboundStream stream = streams.remove(streamId);
        if (stream != null) {
            stream.getFollower().onStreamClosed(kind, nextKind);
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        closed = true;
        fragments.discardBatch();
        closeListener.run();
        streams.values().forEach(stream -> stream.getFollower().onConnectionLost());
        streams.clear();
    }

    /** Only data that reduces the lag is background work. The rest keeps pace with live traffic, so catch-up ends. */
    private void chargeBacklog(ReplicaState replica, int backlogBytes) {
        if (backlogBytes > 0) {
            consumedBytes -= backlogBytes;
            boolean isNeeded = replica.getInfo().lacksWritableReplicas(shard::findBroker);
            replica.getStore()
                    .requestBudget(isNeeded ? WorkClass.NEEDED_CATCH_UP : WorkClass.CATCH_UP, backlogBytes, () -> {
                        consumedBytes += backlogBytes;
                        scheduleSend(true);
                    });
        }
    }
}
