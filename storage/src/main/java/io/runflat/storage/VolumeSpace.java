package io.runflat.storage;

/** The size of the file system that holds a directory, and the part that this process can still use. */
public record VolumeSpace(long usableBytes, long totalBytes) {
    public static final VolumeSpace UNKNOWN = new VolumeSpace(-1, -1);
}
