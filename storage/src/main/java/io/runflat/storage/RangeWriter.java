package io.runflat.storage;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a new file for committed offsets of a log, without the WAL, and then replaces those offsets with it. Nothing
 * is visible before {@link #commitRange}. Operations run in call order. Callbacks run on the shard's event loop, never
 * inline, and may never run if the directory fails. The caller ends each writer with a commit or an abort.
 */
public interface RangeWriter {
    /** The offset after the data that is written so far. */
    long getEndOffset();

    /**
     * Copies {@code data} and writes its longest valid prefix: batches or blocks that continue from
     * {@link #getEndOffset}, match the log's epoch history and end within the writer's range. On a full disk it writes
     * nothing.
     */
    void appendData(ByteBuf data, Runnable onWritten);

    /**
     * Syncs the file, and then atomically replaces the offsets that it holds, whether they were held, absent or
     * damaged. {@code callback} receives true once that is durable, and false if the log is unchanged.
     *
     * @param times null for uncompacted data that keeps the write time of the held data that it replaces
     */
    void commitRange(@Nullable WriteTimes times, Consumer<Boolean> callback);

    /** Applies to the operations that have not started. */
    void setWorkClass(WorkClass workClass);

    /** Deletes the file and drops the queued operations. Has no effect once the range is replaced. */
    void abortRange();
}
