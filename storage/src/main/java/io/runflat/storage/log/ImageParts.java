package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.history.HistoryBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The checkpoint records that precede a log's state, as they are read. They restore a {@link LogImage}. */
public final class ImageParts {
    final HistoryBuilder history = new HistoryBuilder();
    final List<ByteBuf> unflushedRuns = new ArrayList<>();

    @Nullable
    HistoryBuilder receivedHistory;

    private final long nowMs;
    private int recordCount;

    ImageParts(long nowMs) {
        this.nowMs = nowMs;
    }

    public int getRecordCount() {
        return recordCount;
    }

    public void addRun(ByteBuf batches) {
        recordCount++;
        unflushedRuns.add(batches);
    }

    public void addHistoryPiece(ByteBuf piece, int formatVersion) {
        recordCount++;
        history.addPiece(piece, formatVersion, nowMs);
    }

    public void addReceivedHistoryPiece(ByteBuf piece, int formatVersion) {
        recordCount++;
        receivedHistory = Objects.requireNonNullElseGet(receivedHistory, HistoryBuilder::new)
                .addPiece(piece, formatVersion, nowMs);
    }
}
