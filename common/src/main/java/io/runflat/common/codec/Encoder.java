package io.runflat.common.codec;

import java.util.Arrays;

/** Writes primitive values into a growing array; the counterpart of {@link Decoder}. */
public final class Encoder {
    private static final int MAX_NUMBER_BYTES = 10;

    private byte[] bytes = new byte[128];
    private int length;

    Encoder() {}

    /** Valid up to {@link #getLength}. */
    byte[] getBytes() {
        return bytes;
    }

    int getLength() {
        return length;
    }

    public void writeBoolean(boolean value) {
        reserveBytes(1);
        bytes[length++] = (byte) (value ? 1 : 0);
    }

    /** Writes a zigzag varint. */
    public void writeNumber(long value) {
        reserveBytes(MAX_NUMBER_BYTES);
        length = putBits(length, encodeZigzag(value));
    }

    void writeBytes(byte[] value) {
        writeNumber(value.length);
        reserveBytes(value.length);
        System.arraycopy(value, 0, bytes, length, value.length);
        length += value.length;
    }

    /** Reserves one byte for the record's length, and returns the argument for the matching {@link #endRecord}. */
    public int beginRecord() {
        reserveBytes(1);
        return length++;
    }

    public void endRecord(int lengthIndex) {
        int bodyLength = length - lengthIndex - 1;
        long bits = encodeZigzag(bodyLength);
        int addedByteCount = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bits | 1)) / 7;
        if (addedByteCount > 0) {
            reserveBytes(addedByteCount);
            System.arraycopy(bytes, lengthIndex + 1, bytes, lengthIndex + 1 + addedByteCount, bodyLength);
            length += addedByteCount;
        }
        putBits(lengthIndex, bits);
    }

    private static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    /** Returns the index after the varint. */
    private int putBits(int startIndex, long bits) {
        int index = startIndex;
        long remainingBits = bits;
        while ((remainingBits & ~0x7FL) != 0) {
            bytes[index++] = (byte) (remainingBits | 0x80);
            remainingBits >>>= 7;
        }
        bytes[index] = (byte) remainingBits;
        return index + 1;
    }

    private void reserveBytes(int byteCount) {
        if (bytes.length - length < byteCount) {
            bytes = Arrays.copyOf(bytes, Math.addExact(length, Math.max(length / 2, byteCount)));
        }
    }
}
