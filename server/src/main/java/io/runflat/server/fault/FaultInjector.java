package io.runflat.server.fault;

import io.runflat.common.EventLoop;
import io.runflat.common.file.FileSystem;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.server.config.ConfigException;
import io.runflat.server.config.PropertiesFile;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the faults that a control file names. A missing file means no fault. Thread-safe. */
public final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final long POLL_INTERVAL_MS = 5;

    private final Path controlFile;
    private volatile Faults faults = Faults.NONE;
    private String reportedProblem = "";

    private FaultInjector(Path controlFile) {
        this.controlFile = controlFile;
    }

    /** Reads {@code controlFile} now and then periodically on {@code pollLoop}, which must allow blocking. */
    public static FaultInjector start(Path controlFile, EventLoop pollLoop) {
        LOG.warn("Fault injection is enabled: whoever can write {} can stall or fail this node", controlFile);
        FaultInjector injector = new FaultInjector(controlFile);
        injector.pollControlFile();
        pollLoop.schedulePeriodic(POLL_INTERVAL_MS, injector::pollControlFile);
        return injector;
    }

    public FileSystem decorateFileSystem(FileSystem fileSystem, Path dataDirectory) {
        return new FaultyFileSystem(fileSystem, new FaultyDisk(() -> faults.selectForDirectory(dataDirectory)));
    }

    public ControllerChannel decorateChannel(ControllerChannel channel) {
        return new DelayedControllerChannel(channel, () -> faults.controlDelayMs());
    }

    /** An invalid file leaves the current faults in effect. */
    private void pollControlFile() {
        try {
            applyFaults(
                    controlFile.toFile().exists()
                            ? Faults.parseEntries(PropertiesFile.readEntries(controlFile, _ -> {}))
                            : Faults.NONE);
        } catch (ConfigException | IllegalArgumentException e) {
            String problem = String.valueOf(e.getMessage());
            if (!(e.getCause() instanceof NoSuchFileException) && !problem.equals(reportedProblem)) {
                reportedProblem = problem;
                LOG.warn("Ignoring {}: {}", controlFile, problem);
            }
        }
    }

    private void applyFaults(Faults newFaults) {
        reportedProblem = "";
        if (!newFaults.equals(faults)) {
            faults = newFaults;
            LOG.warn("Injecting {}", newFaults.equals(Faults.NONE) ? "no fault" : newFaults);
        }
    }
}
