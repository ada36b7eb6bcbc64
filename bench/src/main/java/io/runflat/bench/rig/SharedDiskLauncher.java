package io.runflat.bench.rig;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.SystemCommands;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.Node;
import io.runflat.local.cluster.NodeLauncher;
import io.runflat.local.cluster.RunflatLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs each broker with its JDK, jars, temporary files and log output on its data disk, as on a host with one disk. */
record SharedDiskLauncher(RunflatLauncher original) implements NodeLauncher {
    @Override
    public ProcessBuilder prepareProcess(ClusterLayout layout, Node node, List<String> jvmOptions) {
        if (!node.isBroker()) {
            return original.prepareProcess(layout, node, jvmOptions);
        }
        Path home = node.getDiskDirectory().resolve("runflat");
        if (!Files.exists(home)) {
            installProgram(node, home);
        }
        ProcessBuilder builder =
                new RunflatLauncher(home.resolve("bin/runflat")).prepareProcess(layout, node, jvmOptions);
        builder.environment().put("JAVA_HOME", home.resolve("jdk").toString());
        builder.environment().merge("RUNFLAT_OPTS", " -Djava.io.tmpdir=" + home, String::concat);
        return builder;
    }

    @Override
    public String getReadyText(Node node) {
        return original.getReadyText(node);
    }

    private void installProgram(Node node, Path home) {
        try {
            Path root = original.executable().toRealPath().resolveSibling("..");
            Path libraries = root.resolve(Files.exists(root.resolve("lib")) ? "lib" : "cli/target/lib");
            LocalFiles.createDirectories(home);
            SystemCommands.runCommand("cp", "--recursive", "--dereference", root.resolve("bin"), libraries, home);
            SystemCommands.runCommand(
                    "cp",
                    "--recursive",
                    Path.of(System.getProperty("java.home")).toRealPath(),
                    home.resolve("jdk"));
            Files.createSymbolicLink(node.getLogFile(), Files.createFile(home.resolve("server.log")));
        } catch (IOException e) {
            throw new CommandException("Cannot install Runflat in " + home, e);
        }
    }
}
