package io.runflat.replication.leader;

import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.state.Ticker;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connections that followers hold to one shard. */
public final class ReplicationSenders {
    private final ShardContext shard;
    private final ReplicationSender.StreamSource streamSource;
    private final List<ReplicationSender> senders = new ArrayList<>();
    private final Ticker.Task pacingTask;

    public ReplicationSenders(ShardContext shard, ReplicationSender.StreamSource streamSource) {
        this.shard = shard;
        this.streamSource = streamSource;
        this.pacingTask = shard.getTicker().createTask(this::updatePacingInterval);
    }

    public ConnectionListener acceptConnection(ConnectionKind kind, Connection connection) {
        ReplicationSender sender = new ReplicationSender(shard, streamSource, kind, connection, senders::remove);
        senders.add(sender);
        pacingTask.activate();
        return sender;
    }

    private boolean updatePacingInterval() {
        shard.setPacingIntervalNanos(PacingInterval.computeIntervalNanos(senders.stream()
                .filter(sender -> sender.getKind() == ConnectionKind.LIVE)
                .mapToLong(ReplicationSender::getQueueingDelayNanos)
                .sorted()
                .toArray()));
        return !senders.isEmpty();
    }

    /** Serves the followers that applied an election before this shard did. */
    public void onImageApplied() {
        senders.forEach(ReplicationSender::retryDeferredSubscriptions);
    }

    /** Returns the broker's newest live connection, since an older one may be half-open. */
    @Nullable
    ReplicationSender findLiveSender(int brokerId) {
        BrokerInfo broker = shard.findBroker(brokerId);
        for (ReplicationSender sender : senders.reversed()) {
            if (broker != null && sender.getKind() == ConnectionKind.LIVE && sender.belongsTo(broker)) {
                return sender;
            }
        }
        return null;
    }
}
