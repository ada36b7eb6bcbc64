package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataLog.Position;

/**
 * Drops what a restarted member replays, so that the listener's state never regresses, and joins fragments. Owned by
 * the controller's loop.
 */
final class DeduplicatingListener implements MetadataLog.Listener {
    private final MetadataLog.Listener delegate;
    private long deliveredIndex = Position.NONE.index();
    private EntryFragments fragments = new EntryFragments();
    private long term;

    DeduplicatingListener(MetadataLog.Listener delegate) {
        this.delegate = delegate;
    }

    /** Returns whether the state of the delegate is the result of exactly the Raft entries up to {@code position}. */
    boolean hasStateAt(Position position) {
        return deliveredIndex == position.index() && !fragments.hasPartialEntry();
    }

    /** Reports that the member has left the quorum. */
    void clearLeader() {
        delegate.onLeaderChange(term, MetadataLog.NO_LEADER);
    }

    @Override
    public void onCommit(Position position, byte[] raftEntry) {
        if (position.index() > deliveredIndex) {
            deliveredIndex = position.index();
            byte[] entry = fragments.addRaftEntry(raftEntry);
            if (entry != null) {
                delegate.onCommit(position, entry);
            }
        }
    }

    @Override
    public void onSnapshot(Position position, byte[] snapshot) {
        if (position.index() > deliveredIndex) {
            deliveredIndex = position.index();
            fragments = new EntryFragments();
            delegate.onSnapshot(position, snapshot);
        }
    }

    @Override
    public byte[] createSnapshot() {
        return delegate.createSnapshot();
    }

    @Override
    public void onRedundancyChange() {
        delegate.onRedundancyChange();
    }

    @Override
    public void onLeaderChange(long newTerm, int leaderNodeId) {
        term = newTerm;
        delegate.onLeaderChange(newTerm, leaderNodeId);
    }
}
