package io.runflat.storage;

/** Offsets that one segment file holds. {@code sizeBytes} is an estimate if other parts of the file were replaced. */
public record HeldRange(OffsetRange range, long sizeBytes, WriteTimes times) {}
