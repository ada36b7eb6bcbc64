package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
@ParameterizedClass
@ValueSource(booleans = {true, false})
class ExecutorEventLoopTest {
    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    private final List<String> events = new ArrayList<>();
    private final ExecutorEventLoop loop;

    ExecutorEventLoopTest(boolean servesSockets) {
        Thread.UncaughtExceptionHandler handler = (_, error) -> fatalError.complete(error);
        loop = servesSockets ? NettyEventLoop.start("test", handler) : ThreadEventLoop.start("test", handler);
    }

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void runsTasksInOrderAndSkipsCancelledTimers() throws Exception {
        CompletableFuture<Void> finished = new CompletableFuture<>();
        loop.execute(() -> {
            loop.scheduleNanos(0, () -> events.add("cancelled")).cancel();
            loop.execute(() -> events.add("second"));
            loop.scheduleNanos(200_000, () -> finished.complete(null));
            events.add("first");
        });
        finished.get();
        assertThat(events).containsExactly("first", "second");
    }

    @Test
    void reportsAnExceptionThatEscapesATimer() throws Exception {
        loop.scheduleMs(1, () -> {
            throw new IllegalStateException("invariant");
        });
        assertThat(fatalError.get()).hasMessage("invariant");
    }

    @Test
    void dropsTasksAfterClosing() {
        loop.close();
        loop.execute(() -> events.add("task"));
        loop.scheduleMs(0, () -> events.add("timer")).cancel();
        assertThat(events).isEmpty();
    }
}
