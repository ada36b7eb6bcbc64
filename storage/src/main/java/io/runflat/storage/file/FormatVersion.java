package io.runflat.storage.file;

import java.io.IOException;
import java.nio.file.Path;

/**
 * The format versions of a data directory's files. A release writes {@link #CURRENT} and reads all earlier ones.
 *
 * <p>That includes backups. A node neither opens nor changes a directory of a newer version.
 */
public final class FormatVersion {
    public static final int FIRST = 1;
    /** The last version whose segments have no trailers. */
    public static final int SECOND = 2;

    public static final int THIRD = 3;

    public static final int FOURTH = 4;

    public static final int FIFTH = 5;

    public static final int CURRENT = FIFTH;

    private FormatVersion() {}

    public static boolean isSupported(int version) {
        return FIRST <= version && version <= CURRENT;
    }

    /** Returns {@code version}, which was read from the file at {@code path}. */
    public static int requireSupported(int version, Path path) throws IOException {
        if (!isSupported(version)) {
            throw new IOException(
                    path + " has format version " + version + ", but this release reads " + FIRST + " to " + CURRENT);
        }
        return version;
    }
}
