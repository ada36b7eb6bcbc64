package io.runflat.storage.wal;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file of WAL frames. A recycled file is pre-written, and its name contains its size. A shared file is sparse, is
 * written once and then stays as long as segments refer to it; a trailer block follows its frames. Either way, recovery
 * notices a truncated file.
 *
 * @param index counts each kind separately; shared files are used in this order
 * @param sizeBytes the space for frames
 */
public record WalFile(int index, int sizeBytes, boolean shared) {
    public static final WalFile NONE = new WalFile(-1, 0, false);
    public static final String DIRECTORY_NAME = "wal";
    public static final String SHARED_DIRECTORY_NAME = "shared";

    private static final Pattern NAME = Pattern.compile("(\\d{4,9})-(\\d{1,9})\\.wal");
    private static final Pattern SHARED_NAME = Pattern.compile("(\\d{9})\\.data");

    static @Nullable WalFile parseName(String name) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches()
                ? new WalFile(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)), false)
                : null;
    }

    /** Returns -1 for the name of another file. */
    public static int parseSharedIndex(String name) {
        Matcher matcher = SHARED_NAME.matcher(name);
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
    }

    /** Relative to the data directory. */
    public static String getSharedPath(int index) {
        return String.format(Locale.ROOT, "%s/%09d.data", SHARED_DIRECTORY_NAME, index);
    }

    /** Relative to the data directory. */
    public String getRelativePath() {
        return shared
                ? getSharedPath(index)
                : String.format(Locale.ROOT, "%s/%04d-%d.wal", DIRECTORY_NAME, index, sizeBytes);
    }
}
