package io.runflat.local.cluster;

import io.runflat.local.CommandException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Starts nodes with {@code <executable> server FILE}. */
public record RunflatLauncher(Path executable) implements NodeLauncher {
    public static final String LAUNCHER_PROPERTY = "runflat.launcher";

    private static final String OPTIONS_VARIABLE = "RUNFLAT_OPTS";

    public RunflatLauncher {
        if (!Files.isRegularFile(executable) || !Files.isExecutable(executable)) {
            throw new CommandException("The launcher " + executable + " is not an executable file");
        }
    }

    /** Returns the launcher that the system property {@value #LAUNCHER_PROPERTY} names. */
    public static RunflatLauncher findLauncher() {
        String path = System.getProperty(LAUNCHER_PROPERTY);
        if (path == null) {
            throw new CommandException("The system property " + LAUNCHER_PROPERTY + " must name bin/runflat");
        }
        return new RunflatLauncher(Path.of(path));
    }

    @Override
    public ProcessBuilder prepareProcess(ClusterLayout layout, Node node, List<String> jvmOptions) {
        ProcessBuilder builder = new ProcessBuilder(
                executable.toAbsolutePath().toString(),
                "server",
                node.getConfigFile().toString());
        // Inherited options come last, so they take precedence.
        builder.environment()
                .merge(OPTIONS_VARIABLE, String.join(" ", jvmOptions), (inherited, own) -> own + " " + inherited);
        return builder;
    }

    @Override
    public String getReadyText(Node node) {
        return "Runflat node " + node.id() + " is serving";
    }
}
