package io.runflat.bench.command;

import picocli.CommandLine.Command;

/** {@code runflat demo}. */
@Command(name = "demo", description = "Run a temporary cluster under load through a disk stall.")
public final class DemoCommand {}
