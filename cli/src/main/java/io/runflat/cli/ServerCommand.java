package io.runflat.cli;

import io.runflat.server.config.ConfigException;
import io.runflat.server.config.DataDirectoryPaths;
import io.runflat.server.config.Machine;
import io.runflat.server.config.NodeConfig;
import io.runflat.server.config.PropertiesFile;
import io.runflat.server.process.HostAccess;
import io.runflat.server.process.JvmThreadScheduler;
import io.runflat.server.process.NodeProcess;
import io.runflat.transport.netty.FatalErrors;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code runflat server}: runs one node until a signal or a fatal error ends the process. */
@Command(
        name = "server",
        description = "Run one broker or controller in the foreground. SIGTERM shuts it down gracefully.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {"0:Shut down by a signal", "1:Failed", "2:Invalid configuration"})
final class ServerCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(ServerCommand.class);

    @Spec
    CommandSpec spec;

    @Parameters(
            paramLabel = "FILE.properties",
            description = "The node's settings; see docs/reference/configuration.md.")
    Path configFile;

    @Option(names = "--check", description = "Validate the file, print the node's addresses and directories, and exit.")
    boolean isCheckOnly;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help and exit.")
    boolean isHelpRequested;

    @Override
    public Integer call() throws InterruptedException {
        PrintWriter errorOutput = spec.commandLine().getErr();
        Consumer<String> warningHandler = warning -> errorOutput.println(configFile + ": warning: " + warning);
        Machine machine = Machine.detectMachine();
        NodeConfig config;
        try {
            config = NodeConfig.parseEntries(
                    PropertiesFile.readEntries(configFile, warningHandler), machine, warningHandler);
            if (isCheckOnly) {
                DataDirectoryPaths.checkPaths(config.getDirectories());
                config.listMirrorWarnings().forEach(warningHandler);
            }
        } catch (ConfigException e) {
            String.valueOf(e.getMessage())
                    .lines()
                    .forEach(line -> errorOutput.println(configFile + ": error: " + line));
            return ExitCode.USAGE;
        }
        if (isCheckOnly) {
            spec.commandLine().getOut().println("Valid configuration of " + describeNode(config));
            return ExitCode.OK;
        }
        Logging.configureForNode(LOG.getName());
        Logging.startAuditLog(config.getNodeId());
        LOG.info(
                "Starting Runflat {} on {} cores and {} MiB as {}",
                VersionProvider.readVersion(),
                machine.coreCount(),
                machine.memoryBytes() >> 20,
                describeNode(config));
        runNode(config, machine);
        return ExitCode.SOFTWARE;
    }

    /** Does not return: the process ends in {@link #exitProcess} or {@link FatalErrors}. */
    private void runNode(NodeConfig config, Machine machine) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler(FatalErrors::haltProcess);
        try {
            NodeProcess process = NodeProcess.create(
                    configFile,
                    config,
                    HostAccess.createUnrestricted(Logging.getLevels()),
                    ServerCommand::exitWithError);
            ShutdownHook.setAction(() -> shutDownNode(process));
            process.start();
        } catch (IOException e) {
            exitWithError(String.valueOf(e.getMessage()));
        } catch (RuntimeException | Error e) {
            FatalErrors.haltProcess(Thread.currentThread(), e);
        }
        LOG.info(
                "Runflat node {} is serving, {} ms after its start",
                config.getNodeId(),
                ManagementFactory.getRuntimeMXBean().getUptime());
        JvmThreadScheduler.startScheduling();
        AotCacheCommand.createMissingCache(machine);
        Thread.currentThread().join();
    }

    private static void shutDownNode(NodeProcess process) {
        LOG.info("Shutting down");
        process.shutDown();
        LOG.info("Shutdown is complete");
        exitProcess(ExitCode.OK);
    }

    static void exitWithError(String reason) {
        LOG.error("Exiting: {}", reason);
        exitProcess(ExitCode.SOFTWARE);
    }

    /** Halts, because after a signal the JVM would exit with 128 plus its number. */
    private static void exitProcess(int exitCode) {
        Logging.flushAndStop();
        Runtime.getRuntime().halt(exitCode);
    }

    private static String describeNode(NodeConfig config) {
        return "%s %d of cluster %s with listeners %s and log.dirs %s"
                .formatted(
                        config.getRole(),
                        config.getNodeId(),
                        config.getClusterId(),
                        config.getListeners().bound(),
                        config.getDirectories());
    }
}
