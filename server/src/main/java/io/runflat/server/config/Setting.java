package io.runflat.server.config;

import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One key of a node's properties file.
 *
 * @param role the only role that uses the setting, or null for both
 * @param defaultValue null if the setting is required, optional, or has a default that its documentation describes
 */
record Setting<T>(
        String name,
        @Nullable Role role,
        ValueFormat<T> format,
        boolean isRequired,
        @Nullable String defaultValue,
        String documentation) {
    private static final Pattern QUOTED_VALUE = Pattern.compile("\\p{Pi}.*|[\"'].*[\"']");
    private static final Pattern TRAILING_COMMENT = Pattern.compile("(^|\\s)#");
    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}&&[^ \\t]]");

    /** @throws ConfigException with the name, the value and the valid range */
    T parseValue(String text) {
        try {
            if (!isSecret()) {
                checkSyntax(text);
            }
            return format.parser().apply(text);
        } catch (IllegalArgumentException e) {
            throw new ConfigException("Invalid " + name + "=" + escapeInvisible(text) + ": " + describeError(e), e);
        }
    }

    boolean isSecret() {
        return format.equals(ValueFormat.SECRET);
    }

    /** Returns the same setting under the key of a listener's override. */
    Setting<T> createOverride(String key) {
        return new Setting<>(key, role, format, false, defaultValue, documentation);
    }

    static String escapeInvisible(String text) {
        return INVISIBLE_CHARACTER
                .matcher(text)
                .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
    }

    /** A topic setting's parser wraps its cause, which already ends with the expected values. */
    private String describeError(Throwable error) {
        String expectation = "expected " + format.description();
        String cause = Objects.requireNonNullElse(error.getCause(), error).getMessage();
        if (cause == null || cause.isEmpty()) {
            return expectation;
        }
        return cause.endsWith(expectation) ? cause : cause + "; " + expectation;
    }

    /** Rejects quotes, comments and invisible characters, which would silently become part of a path or an ID. */
    private static void checkSyntax(String text) {
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the value is empty");
        }
        if (QUOTED_VALUE.matcher(text).matches()) {
            throw new IllegalArgumentException("a value takes no quotes");
        }
        if (TRAILING_COMMENT.matcher(text).find()) {
            throw new IllegalArgumentException("a comment needs its own line");
        }
        if (INVISIBLE_CHARACTER.matcher(text).find()) {
            throw new IllegalArgumentException("the value has an invisible character");
        }
    }
}
