package io.runflat.kafka.config;

import java.util.Collections;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The loggers of this process whose level an operator may change. Thread-safe. */
public interface LogLevels {
    String ROOT_LOGGER = "root";

    /** For a broker that does not own the logging of its process. */
    LogLevels NONE = new LogLevels() {
        @Override
        public SortedMap<String, String> getLevels() {
            return Collections.emptySortedMap();
        }

        @Override
        public void setLevel(String loggerName, @Nullable String level) {
            throw new IllegalArgumentException("Unknown logger: loggerName=" + loggerName);
        }
    };

    /** Returns the effective level by logger name. */
    SortedMap<String, String> getLevels();

    /** {@code loggerName} is a key of {@link #getLevels}. With a null {@code level}, it inherits that of its parent. */
    void setLevel(String loggerName, @Nullable String level);
}
