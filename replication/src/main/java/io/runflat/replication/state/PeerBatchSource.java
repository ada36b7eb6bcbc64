package io.runflat.replication.state;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.WriteTimes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Verified batches from the other replicas, one request at a time. Owned by the shard's event loop. */
public interface PeerBatchSource {
    /** Consecutive batches that span {@code range}. The receiver releases {@code batches}, which is off the heap. */
    record Result(ByteBuf batches, OffsetRange range, WriteTimes times) {}

    /**
     * Reads about 1 MiB of {@code range}, from the batch that contains its start offset. {@code callback} receives null
     * if no peer supplies that batch or the source is closed. It may run inline.
     */
    void readBatches(OffsetRange range, Consumer<@Nullable Result> callback);

    void close();
}
