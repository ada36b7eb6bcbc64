package io.runflat.cli;

import io.runflat.server.config.Machine;
import io.runflat.server.training.TrainingRun;
import io.runflat.transport.netty.FatalErrors;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The training run of {@code runflat create-aot-cache}. The launcher records it, and builds the cache from the record.
 */
@Command(
        name = AotCacheCommand.NAME,
        description = "Create the JVM's ahead-of-time cache, with which nodes start and warm up faster.")
final class AotCacheCommand implements Callable<Integer> {
    static final String NAME = "create-aot-cache";

    private static final Logger LOG = LoggerFactory.getLogger(AotCacheCommand.class);
    private static final String DIRECTORY_PROPERTY = "runflat.training.directory";
    /** The launcher's path, if it found no cache and can write one. */
    private static final String CREATOR_PROPERTY = "runflat.aot.creator";

    private static final long TRAINING_TIMEOUT_SECONDS = 120;
    /** Leaves the CPUs to the node's own warm-up. */
    private static final long BACKGROUND_DELAY_SECONDS = 30;
    /** The training run must not exhaust the memory that it shares with the node. */
    private static final long MIN_BACKGROUND_MEMORY_BYTES = 7L << 30;

    @Spec
    CommandSpec spec;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help and exit.")
    boolean isHelpRequested;

    /**
     * Runs this command later in another process of the lowest priority, if the cache is missing. Blocks until it ends.
     */
    static void createMissingCache(Machine machine) throws InterruptedException {
        String launcher = System.getProperty(CREATOR_PROPERTY);
        if (launcher == null) {
            return;
        }
        if (machine.memoryBytes() < MIN_BACKGROUND_MEMORY_BYTES) {
            LOG.info("There is no ahead-of-time cache. Run '{} {}' to make the next start faster", launcher, NAME);
            return;
        }
        TimeUnit.SECONDS.sleep(BACKGROUND_DELAY_SECONDS);
        LOG.info("Creating the ahead-of-time cache for the next start");
        try {
            int exitCode = new ProcessBuilder("nice", "-n", "19", launcher, NAME)
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .waitFor();
            if (exitCode != ExitCode.OK) {
                LOG.warn("'{} {}' failed with exit code {}; run it to see the cause", launcher, NAME, exitCode);
            }
        } catch (IOException e) {
            LOG.warn("Cannot run '{} {}': {}", launcher, NAME, e.toString());
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        String directory = System.getProperty(DIRECTORY_PROPERTY);
        if (directory == null) {
            throw new ParameterException(spec.commandLine(), NAME + " must be run through bin/runflat");
        }
        Logging.configureForNode(LOG.getName());
        Thread.setDefaultUncaughtExceptionHandler(FatalErrors::haltProcess);
        CompletableFuture.delayedExecutor(TRAINING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .execute(() -> ServerCommand.exitWithError(
                        "the training run did not end within " + TRAINING_TIMEOUT_SECONDS + " s"));
        new TrainingRun(Path.of(directory), ServerCommand::exitWithError).runPhases();
        return ExitCode.OK;
    }
}
