package io.runflat.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import java.io.PrintStream;
import org.slf4j.LoggerFactory;

/** Configures Logback in code, which starts faster than a configuration file. */
final class Logging {
    private static final String LEVEL_PROPERTY = "runflat.log.level";
    private static final int QUEUE_CAPACITY = 8_192;

    private Logging() {}

    /** Standard output belongs to the command's result. */
    static void configureForTool() {
        configureOutput(System.err, Level.WARN, Level.ERROR);
    }

    /** {@code lifecycleLogger} keeps level INFO, because scripts wait for its "is serving" line. */
    static void configureForNode(String lifecycleLogger) {
        configureOutput(System.out, Level.INFO, Level.WARN);
        getContext().getLogger(lifecycleLogger).setLevel(Level.INFO);
    }

    /** Waits a bounded time for the queued lines. */
    static void flushAndStop() {
        getContext().stop();
    }

    private static void configureOutput(PrintStream output, Level defaultLevel, Level libraryLevel) {
        LoggerContext context = getContext();
        context.reset();
        NonBlockingAppender appender = new NonBlockingAppender(context, output, QUEUE_CAPACITY);
        appender.start();
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(appender);
        root.setLevel(libraryLevel);
        context.getLogger("io.runflat").setLevel(Level.toLevel(System.getProperty(LEVEL_PROPERTY), defaultLevel));
    }

    private static LoggerContext getContext() {
        return (LoggerContext) LoggerFactory.getILoggerFactory();
    }
}
