package io.runflat.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import io.runflat.kafka.config.LogLevels;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runflat's own loggers, with their common parent as the root. The libraries keep their level, because their debug
 * output can have credentials.
 */
record LogbackLevels(LoggerContext context, String parentName) implements LogLevels {
    @Override
    public SortedMap<String, String> getLevels() {
        SortedMap<String, String> levels = new TreeMap<>();
        for (Logger logger : context.getLoggerList()) {
            String level = logger.getEffectiveLevel().toString();
            if (logger.getName().equals(parentName)) {
                levels.put(ROOT_LOGGER, level);
            } else if (logger.getName().startsWith(parentName + ".")) {
                levels.put(logger.getName(), level);
            }
        }
        return levels;
    }

    /** Logback has no level FATAL, which becomes ERROR. */
    @Override
    public void setLevel(String loggerName, @Nullable String level) {
        context.getLogger(loggerName.equals(ROOT_LOGGER) ? parentName : loggerName)
                .setLevel(level == null ? null : Level.toLevel(level, Level.ERROR));
    }
}
