package io.runflat.storage.wal;

/**
 * The shared files that a checkpoint knows.
 *
 * @param oldestIndex all files below it are deleted
 * @param firstLiveIndex replay reads no file below it, and the writer uses none
 */
public record SharedFileRange(int oldestIndex, int firstLiveIndex) {}
