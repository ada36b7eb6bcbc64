package io.runflat.local.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.SystemCommands;
import io.runflat.local.Waits;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One start of a node. Its PID, start time and log position are kept in the node's directory, so another JVM can find
 * it. A recorded PID is used only if the process with that PID has the recorded start time.
 */
final class LocalNodeProcess {
    /** The kernel derives start times from the boot time, which moves slightly when the clock is adjusted. */
    private static final long START_TIME_TOLERANCE_MS = 2000;

    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
    private static final int LOG_TAIL_LINE_COUNT = 15;
    private static final int STAT_STATE_INDEX = 0;
    private static final int STAT_THREAD_COUNT_INDEX = 17;
    private static final Pattern ANONYMOUS_MEMORY = Pattern.compile("RssAnon:\\s*(\\d+) kB");

    private final Node node;
    private final ProcessHandle handle;
    private final long logStartPosition;
    private final @Nullable Process child;

    private LocalNodeProcess(Node node, ProcessHandle handle, long logStartPosition, @Nullable Process child) {
        this.node = node;
        this.handle = handle;
        this.logStartPosition = logStartPosition;
        this.child = child;
    }

    static LocalNodeProcess startProcess(Node node, ProcessBuilder builder) {
        long logStartPosition = node.getLogFile().toFile().length();
        Process child;
        try {
            child = builder.redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(node.getLogFile().toFile()))
                    .redirectInput(Path.of("/dev/null").toFile())
                    .start();
        } catch (IOException e) {
            throw new CommandException("Cannot start " + node.getName(), e);
        }
        try {
            LocalFiles.writeProperties(
                    getProcessFile(node),
                    Map.of(
                            "pid", Long.toString(child.pid()),
                            "start.time.ms", Long.toString(getStartTimeMs(child.toHandle())),
                            "log.position", Long.toString(logStartPosition)));
        } catch (CommandException e) {
            child.destroyForcibly();
            throw e;
        }
        return new LocalNodeProcess(node, child.toHandle(), logStartPosition, child);
    }

    static Optional<LocalNodeProcess> findProcess(Node node) {
        Path file = getProcessFile(node);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        Properties recorded = LocalFiles.readProperties(file);
        try {
            long startTimeMs = Long.parseLong(recorded.getProperty("start.time.ms", ""));
            long logPosition = Long.parseLong(recorded.getProperty("log.position", ""));
            return ProcessHandle.of(Long.parseLong(recorded.getProperty("pid", "")))
                    .filter(handle -> Math.abs(getStartTimeMs(handle) - startTimeMs) <= START_TIME_TOLERANCE_MS)
                    .map(handle -> new LocalNodeProcess(node, handle, logPosition, null));
        } catch (NumberFormatException e) {
            throw new CommandException(file + " must hold integers for pid, start.time.ms and log.position", e);
        }
    }

    long getPid() {
        return handle.pid();
    }

    /** An orphan that is not reaped stays a zombie; it has released its files once it has one thread left. */
    boolean isRunning() {
        if (child != null) {
            return child.isAlive();
        }
        List<String> stat = readStatFields();
        boolean isZombie = !stat.isEmpty()
                && stat.get(STAT_STATE_INDEX).equals("Z")
                && stat.get(STAT_THREAD_COUNT_INDEX).equals("1");
        return handle.isAlive() && !isZombie;
    }

    boolean isPaused() {
        List<String> stat = readStatFields();
        return !stat.isEmpty() && stat.get(STAT_STATE_INDEX).equals("T");
    }

    Duration getCpuTime() {
        return handle.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /** Returns 0 if the process is gone or the system has no /proc. */
    long readMemoryBytes() {
        try {
            Matcher matcher =
                    ANONYMOUS_MEMORY.matcher(Files.readString(Path.of("/proc", Long.toString(handle.pid()), "status")));
            return matcher.find() ? Long.parseLong(matcher.group(1)) * 1024 : 0;
        } catch (IOException e) {
            return 0;
        }
    }

    Optional<Integer> findExitCode() {
        return child == null || child.isAlive() ? Optional.empty() : Optional.of(child.exitValue());
    }

    void sendSignal(String signalName) {
        if (isRunning()) {
            // The shell's built-in command is present where procps is not installed.
            SystemCommands.runCommand("sh", "-c", "kill -s " + signalName + " " + handle.pid());
        }
    }

    void requestStop() {
        if (isPaused()) {
            sendSignal("CONT");
        }
        handle.destroy();
    }

    void requestKill() {
        handle.destroyForcibly();
    }

    boolean waitForExit(Duration timeout) {
        return Waits.waitUntil(timeout, () -> !isRunning());
    }

    void killProcess() {
        requestKill();
        if (!waitForExit(KILL_TIMEOUT)) {
            throw new CommandException(node.getName() + " (PID " + getPid() + ") is still running after SIGKILL");
        }
    }

    /** Returns what this start has printed. */
    String readLog() {
        try (InputStream input = Files.newInputStream(node.getLogFile())) {
            input.skipNBytes(Math.min(logStartPosition, Files.size(node.getLogFile())));
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new CommandException("Cannot read " + node.getLogFile(), e);
        }
    }

    String describeLogTail() {
        List<String> lines = readLog().lines().toList();
        return "The end of " + node.getLogFile() + ":\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()))
                        .indent(2)
                        .stripTrailing();
    }

    /** Returns the fields after the command name; empty if the process is gone or the system has no /proc. */
    private List<String> readStatFields() {
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(handle.pid()), "stat"));
            return List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" "));
        } catch (IOException e) {
            return List.of();
        }
    }

    private static long getStartTimeMs(ProcessHandle handle) {
        return handle.info().startInstant().orElse(Instant.EPOCH).toEpochMilli();
    }

    private static Path getProcessFile(Node node) {
        return node.getDirectory().resolve("process.properties");
    }
}
