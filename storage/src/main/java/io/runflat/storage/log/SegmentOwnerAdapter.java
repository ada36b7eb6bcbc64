package io.runflat.storage.log;

import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentOwner;
import java.util.List;
import java.util.function.Consumer;

/** Passes each call to the log of its segment, on that log's shard. Thread-safe. */
public final class SegmentOwnerAdapter implements SegmentOwner {
    private final List<ShardLogStore> stores;

    public SegmentOwnerAdapter(List<ShardLogStore> stores) {
        this.stores = stores;
    }

    @Override
    public void reportCorruption(Segment segment, ReadResult.Corrupt range) {
        runOnLog(segment, log -> log.damage.recordSegmentCorruption(segment, range));
    }

    @Override
    public void listUndamagedExtents(Segment segment, Consumer<List<Extent>> callback) {
        runOnLog(segment, log -> log.damage.listUndamagedExtents(segment, callback));
    }

    private void runOnLog(Segment segment, Consumer<WalBackedLog> action) {
        stores.get(segment.partitionId().getShardIndex(stores.size())).runOnLog(segment.partitionId(), action);
    }
}
