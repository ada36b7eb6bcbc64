package io.runflat.storage;

import io.runflat.common.LogPosition;

/**
 * What a follower needs to continue from the start of its leader's log.
 *
 * @param start the batch boundary at or below the log's start offset from which the leader can serve batches
 * @param state the encoded epoch history up to {@code start} and the committed producer history, which may describe
 *     batches after {@code start}; empty for a log without history
 */
public record LogSnapshot(LogPosition start, byte[] state) {}
