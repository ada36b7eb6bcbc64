package io.runflat.metadata;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rules for topic names, which are the same as Kafka's. */
public final class TopicNames {
    public static final int MAX_LENGTH = 249;

    private static final Pattern LEGAL_NAME = Pattern.compile("[a-zA-Z0-9._-]+");

    private TopicNames() {}

    /** Returns a message for the user, or null if {@code name} is valid. */
    public static @Nullable String findViolation(String name) {
        if (name.isEmpty() || name.length() > MAX_LENGTH) {
            return "Topic name has " + name.length() + " characters; expected 1 to " + MAX_LENGTH;
        }
        if (name.equals(".") || name.equals("..")) {
            return "Topic name must not be '.' or '..'";
        }
        if (!LEGAL_NAME.matcher(name).matches()) {
            return "Topic name '" + name + "' has a character other than ASCII letters, digits, '.', '_' and '-'";
        }
        return null;
    }
}
