package io.runflat.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import io.runflat.common.Clock;
import io.runflat.common.audit.AuditLog;
import io.runflat.kafka.config.LogLevels;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Configures Logback in code, which starts faster than a configuration file. */
final class Logging {
    private static final String LEVEL_PROPERTY = "runflat.log.level";
    private static final String PRODUCT_LOGGER = "io.runflat";
    private static final int QUEUE_CAPACITY = 8_192;

    private static final long AUDIT_QUEUE_BYTES = 16 << 20;

    private static volatile @Nullable AuditWriter auditWriter;

    private Logging() {}

    /** Audit events share standard output with the node's log, where only their lines start with a brace. */
    static void startAuditLog(int nodeId) {
        AuditWriter writer = new AuditWriter(System.out, nodeId, AUDIT_QUEUE_BYTES, Clock.SYSTEM);
        writer.start();
        auditWriter = writer;
        AuditLog.setSink(writer);
    }

    /** Standard output belongs to the command's result. */
    static void configureForTool() {
        configureOutput(System.err, Level.WARN, Level.ERROR);
    }

    /** {@code lifecycleLogger} keeps level INFO, because scripts wait for its "is serving" line. */
    static void configureForNode(String lifecycleLogger) {
        configureOutput(System.out, Level.INFO, Level.WARN);
        getContext().getLogger(lifecycleLogger).setLevel(Level.INFO);
    }

    static LogLevels getLevels() {
        return new LogbackLevels(getContext(), PRODUCT_LOGGER);
    }

    /** Waits a bounded time for the queued lines. */
    static void flushAndStop() {
        AuditWriter writer = auditWriter;
        if (writer != null) {
            writer.close();
        }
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
        // A provider logs a stack trace before the failure that the node reports with the setting's name.
        context.getLogger("org.apache.kafka.common.config.provider").setLevel(Level.OFF);
        context.getLogger(PRODUCT_LOGGER).setLevel(Level.toLevel(System.getProperty(LEVEL_PROPERTY), defaultLevel));
    }

    private static LoggerContext getContext() {
        return (LoggerContext) LoggerFactory.getILoggerFactory();
    }
}
