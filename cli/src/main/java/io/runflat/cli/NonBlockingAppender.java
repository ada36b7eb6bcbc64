package io.runflat.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AsyncAppenderBase;
import ch.qos.logback.core.Context;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.runflat.common.Clock;
import java.io.PrintStream;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prints events on its own thread. While the output is stalled and the queue is full, it drops and counts them. */
final class NonBlockingAppender extends AsyncAppenderBase<ILoggingEvent> {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private final AtomicLong droppedCount = new AtomicLong();
    private final LogRateLimiter limiter = new LogRateLimiter();

    NonBlockingAppender(Context context, PrintStream output, int queueCapacity) {
        setContext(context);
        setName("log");
        setQueueSize(queueCapacity);
        setNeverBlock(true);
        UnsynchronizedAppenderBase<ILoggingEvent> printer = new UnsynchronizedAppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                output.print(formatEvent(event));
                long count = droppedCount.getAndSet(0);
                if (count > 0) {
                    output.println(count + " log events were dropped because the output was too slow");
                }
            }
        };
        printer.setContext(context);
        printer.start();
        addAppender(printer);
    }

    @Override
    protected void append(ILoggingEvent event) {
        long suppressedCount = event.getLevel().isGreaterOrEqual(Level.INFO)
                ? limiter.admitEvent(getKind(event), Clock.SYSTEM.getMonotonicMs())
                : 0;
        if (suppressedCount != LogRateLimiter.SUPPRESSED) {
            enqueueEvent(event);
        }
        if (suppressedCount > 0) {
            enqueueEvent(createSuppressionNotice(event, suppressedCount));
        }
    }

    /** Runflat's messages are constant templates. A library's may contain values. */
    private static String getKind(ILoggingEvent event) {
        return event.getLoggerName().startsWith("io.runflat.")
                ? event.getLoggerName() + event.getMessage()
                : event.getLoggerName();
    }

    private static ILoggingEvent createSuppressionNotice(ILoggingEvent event, long suppressedCount) {
        LoggingEvent notice = new LoggingEvent();
        notice.setLevel(event.getLevel());
        notice.setLoggerName(event.getLoggerName());
        notice.setInstant(event.getInstant());
        notice.setMessage(suppressedCount + " more events like the last one were suppressed");
        return notice;
    }

    private void enqueueEvent(ILoggingEvent event) {
        if (getRemainingCapacity() == 0) {
            droppedCount.incrementAndGet();
        } else {
            super.append(event);
        }
    }

    /** Formats the arguments on the caller's thread, which may change them afterwards. */
    @Override
    protected void preprocess(ILoggingEvent event) {
        event.getFormattedMessage();
        event.getThreadName();
    }

    /** Only an event's first line starts in column 0, so text from a client cannot pass for another event. */
    private static String formatEvent(ILoggingEvent event) {
        String loggerName = event.getLoggerName();
        StringBuilder text = new StringBuilder("%s %-5s [%s] %s: %s\n"
                .formatted(
                        TIME_FORMAT.format(event.getInstant()),
                        event.getLevel(),
                        escapeControlCharacters(event.getThreadName()),
                        loggerName.substring(loggerName.lastIndexOf('.') + 1),
                        escapeControlCharacters(String.valueOf(event.getFormattedMessage()))));
        IThrowableProxy error = event.getThrowableProxy();
        if (error != null) {
            ThrowableProxyUtil.asString(error)
                    .lines()
                    .forEach(line -> text.append("    ")
                            .append(escapeControlCharacters(line.replace("\t", "  ")))
                            .append('\n'));
        }
        return text.toString();
    }

    private static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        "\\u%04x".formatted(match.group().codePointAt(0))));
    }
}
