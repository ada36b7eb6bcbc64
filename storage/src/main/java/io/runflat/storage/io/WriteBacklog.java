package io.runflat.storage.io;

/**
 * The writes that wait for a directory's disk.
 *
 * @param walBytes the data that is not durable
 * @param flushBytes the data that waits for a flush or for the WAL, without what recovery has left
 * @param walFraction the live share of the WAL's normal size
 * @param backgroundStallNanos the time since the background loop's running task has made progress
 */
public record WriteBacklog(long walBytes, long flushBytes, double walFraction, long backgroundStallNanos) {
    long getTotalBytes() {
        return walBytes + flushBytes;
    }
}
