package io.runflat.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Fails a test if Netty reported a buffer leak in the output of a process. JUnit applies it to every test of the
 * module.
 *
 * <p>Netty reports a leak at the first allocation after the buffer was collected. Periodic collections and heartbeats
 * supply both within {@link #REPORT_DELAY_MS}.
 */
public final class BufferLeakCheck implements AfterEachCallback, AfterAllCallback, InvocationInterceptor {
    /** Every buffer is tracked. Stack traces of reads and writes would only add detail to a report. */
    static final List<String> JVM_OPTIONS = List.of(
            "-Dio.netty.leakDetection.level=paranoid",
            "-Dio.netty.leakDetection.acquireAndReleaseOnly=true",
            "-XX:G1PeriodicGCInterval=500");

    private static final long REPORT_DELAY_MS = 1_500;
    private static final Pattern OUTPUT_FILE_NAME = Pattern.compile("server\\.log|command\\d+\\.(out|err)");
    private static final Pattern LEAK_REPORT = Pattern.compile("LEAK: .*");
    private static final Set<Path> DIRECTORIES = ConcurrentHashMap.newKeySet();

    /** Adds a directory that contains output files, at any depth. */
    static void addDirectory(Path directory) {
        DIRECTORIES.add(directory);
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        assertNoLeakIsReported();
    }

    /** Delays the end of a cluster that several tests share, so that it reports the leaks of the last one. */
    @Override
    public void interceptAfterAllMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        Thread.sleep(REPORT_DELAY_MS);
        invocation.proceed();
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        try {
            assertNoLeakIsReported();
        } finally {
            DIRECTORIES.clear();
        }
    }

    private static void assertNoLeakIsReported() throws IOException {
        List<String> reports = new ArrayList<>();
        for (Path directory : DIRECTORIES) {
            collectReports(directory.toFile(), reports);
        }
        assertThat(reports).as("buffer leaks").isEmpty();
    }

    /** Unlike {@link Files#walk}, this tolerates the files that a running node deletes. */
    private static void collectReports(File directory, List<String> reports) throws IOException {
        for (File file : Objects.requireNonNullElse(directory.listFiles(), new File[0])) {
            if (file.isDirectory()) {
                collectReports(file, reports);
            } else if (OUTPUT_FILE_NAME.matcher(file.getName()).matches()) {
                LEAK_REPORT
                        .matcher(Files.readString(file.toPath(), ISO_8859_1))
                        .results()
                        .forEach(report -> reports.add(file + ": " + report.group()));
            }
        }
    }
}
