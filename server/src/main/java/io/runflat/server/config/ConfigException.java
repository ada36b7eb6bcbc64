package io.runflat.server.config;

import java.util.List;

/** A node cannot start with its configuration. The message has one line per problem. */
public final class ConfigException extends RuntimeException {
    public ConfigException(String problem) {
        super(problem);
    }

    public ConfigException(String problem, Throwable cause) {
        super(problem, cause);
    }

    static void throwIfAny(List<String> problems) {
        if (!problems.isEmpty()) {
            throw new ConfigException(String.join("\n", problems));
        }
    }
}
