package io.runflat.common.codec;

import io.runflat.common.MalformedDataException;
import java.util.Arrays;
import java.util.function.Predicate;

/** Reads primitive values, never past the end of the innermost record. */
public final class Decoder {
    private final byte[] input;
    private final Predicate<Class<?>> isSkipped;
    private int index;
    private int endIndex;

    Decoder(byte[] input, Predicate<Class<?>> isSkipped) {
        this.input = input;
        this.isSkipped = isSkipped;
        this.endIndex = input.length;
    }

    int getRemainingBytes() {
        return endIndex - index;
    }

    public boolean readBoolean() {
        int value = readUnsignedByte();
        if (value > 1) {
            throw new MalformedDataException("Boolean has value " + value);
        }
        return value == 1;
    }

    /** Reads whether a nullable component has a value. An older writer has omitted the last ones. */
    public boolean readPresence() {
        return index < endIndex && readBoolean();
    }

    public int readInt() {
        return (int) readNumber(Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    public long readLong() {
        return readNumber(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /** Advances past {@code expected} and returns true, if the input continues with those bytes. */
    public boolean skipBytes(byte[] expected) {
        boolean isMatch =
                Arrays.equals(input, index, Math.min(endIndex, index + expected.length), expected, 0, expected.length);
        index += isMatch ? expected.length : 0;
        return isMatch;
    }

    /** Reads a zigzag varint in the inclusive range. */
    long readNumber(long minimum, long maximum) {
        long bits = 0;
        for (int shift = 0; ; shift += 7) {
            int nextByte = readUnsignedByte();
            if (shift == 63 && nextByte > 1) {
                throw new MalformedDataException("Varint exceeds 64 bits");
            }
            bits |= (nextByte & 0x7FL) << shift;
            if (nextByte < 0x80) {
                break;
            }
        }
        long value = (bits >>> 1) ^ -(bits & 1);
        if (value < minimum || value > maximum) {
            throw new MalformedDataException("Value " + value + " is outside [" + minimum + ", " + maximum + "]");
        }
        return value;
    }

    /** Reads a byte or element count. The remaining bytes bound both. */
    int readLength() {
        int length = (int) readNumber(0, Integer.MAX_VALUE);
        if (length > getRemainingBytes()) {
            throw new MalformedDataException(
                    "Length " + length + " exceeds " + getRemainingBytes() + " remaining bytes");
        }
        return length;
    }

    byte[] readBytes() {
        int length = readLength();
        index += length;
        return Arrays.copyOfRange(input, index - length, index);
    }

    /** Returns the argument for the matching {@link #endRecord}. */
    public int beginRecord() {
        int outerEndIndex = endIndex;
        int length = readLength();
        endIndex = index + length;
        return outerEndIndex;
    }

    /** Skips the components that a later version appended. */
    public void endRecord(int outerEndIndex) {
        index = endIndex;
        endIndex = outerEndIndex;
    }

    /** Advances past the next record and returns true, if the caller of the codec does not need its {@code type}. */
    boolean skipRecord(Class<?> type) {
        if (!isSkipped.test(type)) {
            return false;
        }
        endRecord(beginRecord());
        return true;
    }

    private int readUnsignedByte() {
        if (getRemainingBytes() == 0) {
            throw new MalformedDataException("Value is truncated at index " + endIndex);
        }
        return input[index++] & 0xFF;
    }
}
