package io.runflat.local;

import picocli.CommandLine.Option;

/** {@code --help} without picocli's {@code --version}, which only the top-level command has. */
public final class HelpOption {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help and exit.")
    boolean isHelpRequested;
}
