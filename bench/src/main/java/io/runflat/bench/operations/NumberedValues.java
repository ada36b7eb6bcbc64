package io.runflat.bench.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.runflat.local.CommandException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Record values of JSON-like telemetry without spaces, each starting with its index, and their check. Thread-safe. */
final class NumberedValues {
    private static final int INDEX_LENGTH = 8;

    /** Larger than any batch, so that a codec finds no repeated values. */
    private static final int TEXT_LENGTH = 16 << 20;

    private static final byte[] TEXT = generateText();

    private final int valueSize;
    private final AtomicIntegerArray readCounts;
    private final AtomicInteger unreadCount;

    NumberedValues(int valueCount, int valueSize) {
        this.valueSize = valueSize;
        this.readCounts = new AtomicIntegerArray(valueCount);
        this.unreadCount = new AtomicInteger(valueCount);
    }

    byte[] createValue(int index) {
        byte[] value = new byte[valueSize];
        System.arraycopy(HexFormat.of().toHexDigits(index).getBytes(US_ASCII), 0, value, 0, INDEX_LENGTH);
        System.arraycopy(TEXT, getTextOffset(index), value, INDEX_LENGTH, valueSize - INDEX_LENGTH);
        return value;
    }

    /** Returns the index of a value that was read, and throws unless it is intact and read for the first time. */
    int checkValue(byte[] value) {
        int index = value.length == valueSize ? parseIndex(value) : -1;
        if (index < 0
                || index >= readCounts.length()
                || !Arrays.equals(
                        value,
                        INDEX_LENGTH,
                        valueSize,
                        TEXT,
                        getTextOffset(index),
                        getTextOffset(index) + valueSize - INDEX_LENGTH)) {
            throw new CommandException("Read a value of " + value.length + " bytes that was not sent");
        }
        if (readCounts.getAndIncrement(index) > 0) {
            throw new CommandException("Read value " + index + " twice");
        }
        unreadCount.decrementAndGet();
        return index;
    }

    int getUnreadCount() {
        return unreadCount.get();
    }

    private int getTextOffset(int index) {
        return (int) ((long) index * valueSize % (TEXT_LENGTH - valueSize));
    }

    private static int parseIndex(byte[] value) {
        try {
            return HexFormat.fromHexDigits(new String(value, 0, INDEX_LENGTH, US_ASCII));
        } catch (NumberFormatException _) {
            return -1;
        }
    }

    private static byte[] generateText() {
        SplittableRandom random = new SplittableRandom(1);
        StringBuilder text = new StringBuilder();
        while (text.length() < TEXT_LENGTH) {
            text.append("{\"device\":").append(random.nextInt(300_000));
            text.append(",\"latitude\":").append(random.nextInt(90_000_000) / 1e6);
            text.append(",\"longitude\":").append(random.nextInt(180_000_000) / 1e6);
            text.append(",\"speed\":").append(random.nextInt(120)).append('}');
        }
        return text.toString().getBytes(US_ASCII);
    }
}
