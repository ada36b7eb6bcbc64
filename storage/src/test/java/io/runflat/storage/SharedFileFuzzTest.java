package io.runflat.storage;

import java.io.IOException;

/** Edits a directory with shared WAL files, references to them, a copy file and a repair file. */
class SharedFileFuzzTest extends DirectoryFuzzTarget {
    SharedFileFuzzTest() throws IOException {
        super(DirectoryImage.createWithSharedFiles());
    }
}
