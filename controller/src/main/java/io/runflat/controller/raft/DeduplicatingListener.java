package io.runflat.controller.raft;

import io.runflat.controller.log.MetadataLog;
import io.runflat.controller.log.MetadataLog.Position;

/** Drops what a restarted member replays, so that the listener's state never regresses. Owned by the controller's loop. */
final class DeduplicatingListener implements MetadataLog.Listener {
    private final MetadataLog.Listener delegate;
    private long deliveredIndex = Position.NONE.index();
    private long term;

    DeduplicatingListener(MetadataLog.Listener delegate) {
        this.delegate = delegate;
    }

    long getDeliveredIndex() {
        return deliveredIndex;
    }

    /** Reports that the member has left the quorum. */
    void clearLeader() {
        delegate.onLeaderChange(term, MetadataLog.NO_LEADER);
    }

    @Override
    public void onCommit(Position position, byte[] entry) {
        if (position.index() > deliveredIndex) {
            deliveredIndex = position.index();
            delegate.onCommit(position, entry);
        }
    }

    @Override
    public void onSnapshot(Position position, byte[] snapshot) {
        if (position.index() > deliveredIndex) {
            deliveredIndex = position.index();
            delegate.onSnapshot(position, snapshot);
        }
    }

    @Override
    public byte[] createSnapshot() {
        return delegate.createSnapshot();
    }

    @Override
    public void onLeaderChange(long newTerm, int leaderNodeId) {
        term = newTerm;
        delegate.onLeaderChange(newTerm, leaderNodeId);
    }
}
