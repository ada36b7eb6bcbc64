package io.runflat.server.config;

import java.util.regex.Pattern;

/**
 * Recognizes the parts of secrets that a missing or stray line break moves elsewhere, so that no message prints them.
 */
final class MisplacedSecrets {
    /** No setting's name has a word of this length. */
    private static final Pattern PEM_LINE = Pattern.compile("[A-Za-z0-9+/]{24}|-----");

    /** Also matches Kafka's settings that are ignored here, and most misspellings. */
    private static final Pattern SECRET_NAME = Pattern.compile("(?i)passw|secret|jaas|keystore\\.key");

    private static final Pattern EMBEDDED_SECRET =
            Pattern.compile("PRIVATE KEY-----|(\\.password|\\.jaas\\.config|\\.keystore\\.key)\\s*[=:]");

    private MisplacedSecrets() {}

    static boolean isPemLine(String key) {
        return PEM_LINE.matcher(key).find();
    }

    /** Returns whether the lines after this entry may be the rest of a secret. */
    static boolean startsSecret(String key, String value) {
        return SECRET_NAME.matcher(key).find() || value.contains("-----BEGIN");
    }

    /** Returns whether the value of a setting that is not secret has a private key, or the line of a secret setting. */
    static boolean containsSecret(String value) {
        return EMBEDDED_SECRET.matcher(value).find();
    }
}
