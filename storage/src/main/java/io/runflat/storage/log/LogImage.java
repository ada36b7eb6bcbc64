package io.runflat.storage.log;

import io.runflat.storage.memory.BatchRun;
import java.util.List;

/**
 * One log at one version, for a checkpoint.
 *
 * @param state everything but the batches
 * @param unflushedRuns the batches that are not in segments; pinned until the checkpoint has written them
 */
public record LogImage(byte[] state, List<BatchRun> unflushedRuns) {}
