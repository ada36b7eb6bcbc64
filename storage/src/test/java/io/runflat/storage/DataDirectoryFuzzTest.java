package io.runflat.storage;

import java.io.IOException;

/** Edits the identity, the checkpoint, recycled WAL files, segments and indexes. */
class DataDirectoryFuzzTest extends DirectoryFuzzTarget {
    DataDirectoryFuzzTest() throws IOException {
        super(DirectoryImage.createWithRecycledFiles());
    }
}
