package io.runflat.kafka.traffic;

/** The bytes of the record batches in Produce requests and in Fetch responses. */
public record ByteCounts(long producedBytes, long fetchedBytes) {
    public static final ByteCounts ZERO = new ByteCounts(0, 0);

    public long getSum() {
        return producedBytes + fetchedBytes;
    }

    public ByteCounts addCounts(ByteCounts other) {
        return new ByteCounts(producedBytes + other.producedBytes, fetchedBytes + other.fetchedBytes);
    }

    public ByteCounts subtractCounts(ByteCounts other) {
        return new ByteCounts(producedBytes - other.producedBytes, fetchedBytes - other.fetchedBytes);
    }
}
