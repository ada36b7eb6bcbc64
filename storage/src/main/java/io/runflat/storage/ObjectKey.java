package io.runflat.storage;

import io.runflat.common.LogPosition;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names an object among those of its partition. Names sort by {@code endOffset}.
 *
 * @param lastEpoch the leader epoch of the object's last offset
 * @param objectId random, so that no two uploads have the same key
 */
public record ObjectKey(long endOffset, int lastEpoch, long baseOffset, int uploaderEpoch, long objectId) {
    private static final Pattern NAME =
            Pattern.compile("([0-8]\\d{18})-(\\d{1,10})-([0-8]\\d{18})-(\\d{1,10})-([0-9a-f]{16})");

    /** Returns null unless {@link #formatName} can return {@code name}. */
    public static @Nullable ObjectKey parseName(String name) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
            return null;
        }
        ObjectKey key = new ObjectKey(
                Long.parseLong(matcher.group(1)),
                (int) Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3)),
                (int) Long.parseLong(matcher.group(4)),
                HexFormat.fromHexDigitsToLong(matcher.group(5)));
        return key.formatName().equals(name) ? key : null;
    }

    public String formatName() {
        return String.format(
                Locale.ROOT, "%019d-%d-%019d-%d-%016x", endOffset, lastEpoch, baseOffset, uploaderEpoch, objectId);
    }

    public LogPosition getEndPosition() {
        return new LogPosition(lastEpoch, endOffset);
    }
}
