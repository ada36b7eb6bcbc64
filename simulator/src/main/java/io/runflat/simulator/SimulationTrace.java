package io.runflat.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import ch.qos.logback.core.spi.FilterReply;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulationScheduler;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.FormattingTuple;
import org.slf4j.helpers.MessageFormatter;

/**
 * Routes the log of the calling thread's run to a sink, with simulated time and the event loop on each line. An
 * exception that a node catches and logs as a bug fails the run.
 */
final class SimulationTrace implements AutoCloseable {
    private static final String BUG_MARKER = "report this as a bug";
    private static final ThreadLocal<@Nullable SimulationTrace> CURRENT = new ThreadLocal<>();

    static {
        configureLogback();
    }

    private final SimulationScheduler scheduler;
    private final @Nullable Consumer<String> sink;

    private SimulationTrace(SimulationScheduler scheduler, @Nullable Consumer<String> sink) {
        this.scheduler = scheduler;
        this.sink = sink;
    }

    /** With a null {@code sink}, the thread logs nothing. */
    static SimulationTrace open(SimulationScheduler scheduler, @Nullable Consumer<String> sink) {
        SimulationTrace trace = new SimulationTrace(scheduler, sink);
        CURRENT.set(trace);
        return trace;
    }

    @Override
    public void close() {
        CURRENT.remove();
    }

    private void failRun(FormattingTuple message, @Nullable Throwable explicitCause) {
        Throwable cause = explicitCause == null ? message.getThrowable() : explicitCause;
        scheduler.scheduleNanos(0, () -> {
            throw new AssertionError(message.getMessage() + ": " + cause, cause);
        });
    }

    private void writeEvent(ILoggingEvent event) {
        String loggerName = event.getLoggerName();
        IThrowableProxy cause = event.getThrowableProxy();
        Objects.requireNonNull(sink)
                .accept(String.format(
                        Locale.ROOT,
                        "%10.6f %-24s %s: %s%s",
                        scheduler.getNowNanos() / 1e9,
                        Objects.toString(SimulatedEventLoop.getCurrent(), "-"),
                        loggerName.substring(loggerName.lastIndexOf('.') + 1),
                        event.getFormattedMessage(),
                        cause == null ? "" : " (" + cause.getClassName() + ": " + cause.getMessage() + ")"));
    }

    private static void configureLogback() {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.reset();
        context.addTurboFilter(new TurboFilter() {
            @Override
            public FilterReply decide(
                    Marker marker, Logger logger, Level level, String format, Object[] parameters, Throwable cause) {
                SimulationTrace trace = CURRENT.get();
                if (trace != null && format != null && level.equals(Level.ERROR) && format.contains(BUG_MARKER)) {
                    trace.failRun(MessageFormatter.arrayFormat(format, parameters), cause);
                }
                boolean traced =
                        trace != null && trace.sink != null && logger.getName().startsWith("io.runflat.");
                return traced ? FilterReply.ACCEPT : FilterReply.DENY;
            }
        });
        UnsynchronizedAppenderBase<ILoggingEvent> appender = new UnsynchronizedAppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                Objects.requireNonNull(CURRENT.get()).writeEvent(event);
            }
        };
        appender.setContext(context);
        appender.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    }
}
