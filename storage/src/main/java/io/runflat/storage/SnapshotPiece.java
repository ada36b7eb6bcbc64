package io.runflat.storage;

import io.runflat.common.LogPosition;

/**
 * A bounded part of a {@link LogSnapshot}.
 *
 * @param history epoch markers and producer rows, which add to those of the earlier pieces; may be empty
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SnapshotPiece(LogPosition start, boolean isFirst, boolean isLast, int formatVersion, byte[] history) {}
