package io.runflat.storage.io;

import java.io.IOException;

/** A short sequence of blocking file operations. */
@FunctionalInterface
public interface IoTask {
    void run() throws IOException;
}
