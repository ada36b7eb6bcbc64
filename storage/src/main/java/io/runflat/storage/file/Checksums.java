package io.runflat.storage.file;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

public final class Checksums {
    private Checksums() {}

    /** Returns the CRC-32C of {@code salt} followed by a range of {@code buffer}, whose position does not change. */
    public static int computeChecksum(long salt, ByteBuffer buffer, int index, int length) {
        CRC32C checksum = startChecksum(salt);
        checksum.update(buffer.slice(index, length));
        return (int) checksum.getValue();
    }

    /** For content that is not in one buffer. */
    public static CRC32C startChecksum(long salt) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, salt));
        return checksum;
    }
}
