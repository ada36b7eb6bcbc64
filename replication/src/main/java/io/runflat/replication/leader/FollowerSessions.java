package io.runflat.replication.leader;

import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.SessionKind;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connections that followers hold to one shard. */
public final class FollowerSessions {
    private final ShardContext shard;
    private final FollowerSession.StreamSource streamSource;
    private final List<FollowerSession> sessions = new ArrayList<>();

    public FollowerSessions(ShardContext shard, FollowerSession.StreamSource streamSource) {
        this.shard = shard;
        this.streamSource = streamSource;
    }

    public ConnectionListener acceptConnection(SessionKind kind, Connection connection) {
        FollowerSession session = new FollowerSession(shard, streamSource, kind, connection, sessions::remove);
        sessions.add(session);
        return session;
    }

    /** Serves the followers that applied an election before this shard did. */
    public void onImageApplied() {
        sessions.forEach(FollowerSession::retryDeferredSubscriptions);
    }

    /** Returns the broker's newest live session, since an older one may be half-open. */
    @Nullable
    FollowerSession findLiveSession(int brokerId) {
        BrokerInfo broker = shard.findBroker(brokerId);
        for (FollowerSession session : sessions.reversed()) {
            if (broker != null && session.getKind() == SessionKind.LIVE && session.belongsTo(broker)) {
                return session;
            }
        }
        return null;
    }
}
