package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;

/** Reads the log of a running member, including its uncommitted tail. Can block on a stalled disk. Thread-safe. */
interface RaftLogView {
    /** Returns the last entry of the log or snapshot, durable or not. */
    Position getEndPosition();

    /** Returns at least the index of the last controller entry that only the snapshot has. */
    long getSnapshotEntryIndex();

    /**
     * Omits the entries that the snapshot covers.
     *
     * @throws IOException also if the log is truncated or purged meanwhile
     */
    List<LogEntryProto> readEntries(long firstIndex, long lastIndex) throws IOException;

    static RaftLogView createView(RaftServer.Division division, SnapshotStore snapshots) {
        return new RaftLogView() {
            @Override
            public Position getEndPosition() {
                // The log is read before the snapshot that replaces it.
                Position logPosition =
                        Positions.fromTermIndex(division.getRaftLog().getLastEntryTermIndex());
                return Positions.getHigher(logPosition, snapshots.getCoveredPosition());
            }

            @Override
            public long getSnapshotEntryIndex() {
                return snapshots.getLastEntryIndex();
            }

            @Override
            public List<LogEntryProto> readEntries(long firstIndex, long lastIndex) throws IOException {
                List<LogEntryProto> entries = new ArrayList<>();
                long startIndex =
                        Math.max(firstIndex, snapshots.getCoveredPosition().index() + 1);
                for (long index = startIndex; index <= lastIndex; index++) {
                    LogEntryProto entry = division.getRaftLog().get(index);
                    if (entry == null) {
                        throw new IOException("The entry at index " + index + " was truncated or purged");
                    }
                    entries.add(entry);
                }
                return entries;
            }
        };
    }
}
