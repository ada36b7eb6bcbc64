package io.runflat.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SchedulingClassTest {
    @Test
    void threadInTheIdleClassKeepsBestEffortIo() throws Exception {
        FutureTask<String> task = new FutureTask<>(() -> {
            String threadId = Files.readSymbolicLink(Path.of("/proc/thread-self"))
                    .getFileName()
                    .toString();
            // A child process would inherit the idle class, so the shell starts first and waits for its input to end.
            Process process = new ProcessBuilder("sh", "-c", "cat; ionice -p " + threadId).start();
            assertThat(SchedulingClass.IDLE.applyToThread(Integer.parseInt(threadId)))
                    .isTrue();
            process.getOutputStream().close();
            return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        });

        Thread.ofPlatform().start(task);

        assertThat(task.get()).startsWith("best-effort");
    }
}
