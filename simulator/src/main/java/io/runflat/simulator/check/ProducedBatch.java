package io.runflat.simulator.check;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A batch that a producer created, and what has been observed of it. IDs ascend in the order of creation. */
public final class ProducedBatch {
    static final long NOT_COMMITTED = -1;

    final int id;
    final BatchStream stream;
    final int recordCount;
    final BitSet durableBrokerIds = new BitSet();

    /** One per producer epoch in which the batch was numbered. The last is {@link #bytes}. */
    final List<byte[]> encodings = new ArrayList<>(1);

    byte[] bytes;
    long committedOffset = NOT_COMMITTED;
    boolean refused;

    ProducedBatch(int id, BatchStream stream, int recordCount, byte[] bytes) {
        this.id = id;
        this.stream = stream;
        this.recordCount = recordCount;
        this.bytes = bytes;
        encodings.add(bytes);
    }

    void replaceBytes(byte[] newBytes) {
        bytes = newBytes;
        encodings.add(newBytes);
    }

    public ByteBuf copyBytes() {
        return Unpooled.wrappedBuffer(bytes.clone());
    }

    @Override
    public String toString() {
        return "batch " + id + " for " + stream.getPartitionId();
    }
}
