package io.runflat.common;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/** Computes the CRC-32C of a range of a buffer that other threads may be reading too. */
public final class RangeChecksum {
    /** A range up to this size is copied, which is cheaper than allocating an NIO view of it. */
    private static final int MAX_COPIED_BYTES = 4096;

    private static final ThreadLocal<RangeChecksum> INSTANCES = ThreadLocal.withInitial(RangeChecksum::new);

    private final CRC32C checksum = new CRC32C();
    private final byte[] copy = new byte[MAX_COPIED_BYTES];

    private RangeChecksum() {}

    public static int computeChecksum(ByteBuf buffer, int index, int length) {
        RangeChecksum instance = INSTANCES.get();
        CRC32C checksum = instance.checksum;
        checksum.reset();
        if (length <= MAX_COPIED_BYTES) {
            buffer.getBytes(index, instance.copy, 0, length);
            checksum.update(instance.copy, 0, length);
        } else {
            checksum.update(buffer.nioBuffer(index, length));
        }
        return (int) checksum.getValue();
    }
}
