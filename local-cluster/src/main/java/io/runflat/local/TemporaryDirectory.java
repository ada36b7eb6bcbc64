package io.runflat.local;

import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The directory of a temporary cluster. Closing it, or Ctrl-C, releases all that its cleanup holds, and then the files.
 */
public final class TemporaryDirectory implements AutoCloseable {
    private final Consumer<String> output;
    private final Cleanup cleanup;
    private final Path path;
    private volatile boolean keepsFiles;

    public TemporaryDirectory(Path parent, boolean keepsFiles, Consumer<String> output) {
        this.output = output;
        this.keepsFiles = keepsFiles;
        this.cleanup = new Cleanup(output);
        this.path = cleanup.acquireResource(
                () -> LocalFiles.createTemporaryDirectory(parent, "runflat-"), this::releaseDirectory);
    }

    public Path getPath() {
        return path;
    }

    public Cleanup getCleanup() {
        return cleanup;
    }

    /** An interrupted run does not count as a failure. */
    public <T> T runKeepingFilesOnFailure(Supplier<T> run, Predicate<T> hasPassed) {
        try {
            T result = run.get();
            if (!hasPassed.test(result)) {
                keepsFiles = true;
            }
            return result;
        } catch (RuntimeException e) {
            if (!cleanup.isClosed()) {
                keepsFiles = true;
            }
            throw e;
        }
    }

    @Override
    public void close() {
        cleanup.close();
    }

    private void releaseDirectory(Path directory) {
        if (keepsFiles) {
            output.accept("The cluster is stopped. Its files are kept in " + directory);
        } else {
            LocalFiles.deleteTree(directory);
            output.accept("The cluster is stopped and its files are deleted.");
        }
    }
}
