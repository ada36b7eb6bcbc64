package io.runflat.server.status;

import java.util.regex.Pattern;

/** Makes a name that a client has chosen safe to show in a terminal or beside other text. */
public final class DisplayNames {
    /** Control and format characters, which include the bidirectional overrides, and line separators. */
    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Cs}\\p{Zl}\\p{Zp}]");

    private DisplayNames() {}

    /** Replaces each invisible character with its code point, and an empty name with two quotation marks. */
    public static String escapeName(String name) {
        return name.isEmpty()
                ? "\"\""
                : INVISIBLE_CHARACTER
                        .matcher(name)
                        .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
    }
}
