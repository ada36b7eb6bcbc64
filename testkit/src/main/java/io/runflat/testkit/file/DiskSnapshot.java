package io.runflat.testkit.file;

/** The durable state of a {@link SimulatedFileSystem} at one instant. Immutable. */
public final class DiskSnapshot {
    final DirectoryInode root;

    DiskSnapshot(DirectoryInode root) {
        this.root = root;
    }
}
