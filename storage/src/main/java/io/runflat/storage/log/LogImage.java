package io.runflat.storage.log;

import io.runflat.storage.history.HistoryImage;
import io.runflat.storage.memory.BatchRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One log at one version, for a checkpoint. Immutable.
 *
 * @param state everything but the histories and the batches
 * @param receivedHistory the pieces of a snapshot that the log has received but not installed
 * @param unflushedRuns the batches that are not in segments; pinned until the checkpoint has written them
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record LogImage(
        byte[] state, HistoryImage history, @Nullable HistoryImage receivedHistory, List<BatchRun> unflushedRuns) {}
