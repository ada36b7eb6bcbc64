package io.runflat.testkit.file;

/** A file or a directory, each with a current state and a durable state. */
sealed interface Inode permits FileInode, DirectoryInode {
    /** Returns an independent inode with the same durable state and no unsynced change. */
    Inode copyDurableState();

    /** Discards the current state, recursively. */
    void revertToDurableState();
}
