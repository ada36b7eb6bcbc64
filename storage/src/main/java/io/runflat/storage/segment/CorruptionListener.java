package io.runflat.storage.segment;

/** Receives the corrupt or missing batches that background work finds. Called on the background loop. */
@FunctionalInterface
public interface CorruptionListener {
    void reportCorruption(Segment segment, ReadResult.Corrupt range);
}
