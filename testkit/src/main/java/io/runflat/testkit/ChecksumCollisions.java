package io.runflat.testkit;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/** Creates different bytes with the same CRC-32C. */
public final class ChecksumCollisions {
    private static final int REFLECTED_POLYNOMIAL = 0x82F63B78;

    private ChecksumCollisions() {}

    public static int computeChecksum(ByteBuf buffer, int startIndex, int endIndex) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.nioBuffer(startIndex, endIndex - startIndex));
        return (int) checksum.getValue();
    }

    /**
     * Replaces the last four bytes of {@code buffer}, so that those from {@code startIndex} on have {@code checksum}.
     */
    public static void forceChecksum(ByteBuf buffer, int startIndex, int checksum) {
        int suffixIndex = buffer.writerIndex() - Integer.BYTES;
        // Runs the shift register backwards over the 32 bits of the suffix.
        int register = ~checksum;
        for (int bit = 0; bit < Integer.SIZE; bit++) {
            register = register < 0 ? ((register ^ REFLECTED_POLYNOMIAL) << 1) | 1 : register << 1;
        }
        buffer.setIntLE(suffixIndex, register ^ ~computeChecksum(buffer, startIndex, suffixIndex));
    }
}
