package io.runflat.coordinator;

/**
 * The settings of a {@link CoordinatorRuntime}.
 *
 * @param commitTimeoutMs the timeout of each append, and of each wait for a confirmation of the leadership
 * @param snapshotMinBytes the minimum growth of the log between two snapshots
 */
public record CoordinatorConfig(int commitTimeoutMs, long snapshotMinBytes) {}
