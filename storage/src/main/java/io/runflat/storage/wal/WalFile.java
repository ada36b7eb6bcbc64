package io.runflat.storage.wal;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A pre-written WAL file. Its name contains its size, so that recovery notices a truncated file. */
public record WalFile(int index, int sizeBytes) {
    public static final WalFile NONE = new WalFile(-1, 0);
    public static final String DIRECTORY_NAME = "wal";

    private static final Pattern NAME = Pattern.compile("(\\d{4,9})-(\\d{1,9})\\.wal");

    static @Nullable WalFile parseName(String name) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches()
                ? new WalFile(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)))
                : null;
    }

    /** Relative to the data directory. */
    public String getRelativePath() {
        return String.format(Locale.ROOT, "%s/%04d-%d.wal", DIRECTORY_NAME, index, sizeBytes);
    }
}
