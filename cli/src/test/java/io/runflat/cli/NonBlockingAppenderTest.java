package io.runflat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class NonBlockingAppenderTest {
    private final LoggerContext context = new LoggerContext();
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final NonBlockingAppender appender =
            new NonBlockingAppender(context, new PrintStream(output, true, StandardCharsets.UTF_8), 16);

    @Test
    void escapesControlCharacters() {
        startLogger().warn("Group {}", "a\nb\u001b[2J", new IllegalStateException("c\nd"));
        List<String> lines = readLines();
        assertThat(lines.getFirst()).endsWith("Test: Group a\\u000ab\\u001b[2J");
        assertThat(lines.subList(1, lines.size())).isNotEmpty().allMatch(line -> line.startsWith("    "));
    }

    @Test
    void dropsEventsWhileTheOutputIsStalled() {
        Logger logger = startLogger();
        // ByteArrayOutputStream.write takes this monitor.
        synchronized (output) {
            for (int i = 0; i < 1_000; i++) {
                logger.warn("Event {}", i);
            }
        }
        assertThat(readLines()).hasSizeLessThan(40).anyMatch(line -> line.contains("log events were dropped"));
    }

    private Logger startLogger() {
        appender.setMaxFlushTime(0);
        appender.start();
        Logger logger = context.getLogger("io.runflat.Test");
        logger.addAppender(appender);
        return logger;
    }

    private List<String> readLines() {
        appender.stop();
        return output.toString(StandardCharsets.UTF_8).lines().toList();
    }
}
