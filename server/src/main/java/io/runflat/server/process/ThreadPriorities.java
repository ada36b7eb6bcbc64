package io.runflat.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Lowers the CPU priority of threads whose work can wait. A failure path that runs for the first time keeps the
 * optimizing compiler busy for seconds, and on a small node it would take half of an event loop's core. The JVM's own
 * priority options need root. Requires Linux.
 */
final class ThreadPriorities {
    private static final Path TASKS = Path.of("/proc/self/task");
    private static final List<String> NAME_PREFIXES = List.of("C2 Compiler", "program-files");
    private static final int PRIO_PROCESS = 0;

    /** About a tenth of the default weight, so that an overloaded node still compiles. */
    private static final int NICE_VALUE = 10;

    private ThreadPriorities() {}

    static void lowerBackgroundPriorities() throws IOException {
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        try (DirectoryStream<Path> tasks = Files.newDirectoryStream(TASKS)) {
            for (Path task : tasks) {
                if (NAME_PREFIXES.stream().anyMatch(readThreadName(task)::startsWith)) {
                    try {
                        // This fails harmlessly if the thread has ended or already has a lower priority.
                        var _ = (int) setPriority.invokeExact(
                                PRIO_PROCESS,
                                Integer.parseInt(task.getFileName().toString()),
                                NICE_VALUE);
                    } catch (Throwable e) {
                        throw new IOException("setpriority could not be called", e);
                    }
                }
            }
        }
    }

    /** Returns an empty name for a thread that has ended. */
    private static String readThreadName(Path task) {
        try {
            return Files.readString(task.resolve("comm"));
        } catch (IOException _) {
            return "";
        }
    }
}
