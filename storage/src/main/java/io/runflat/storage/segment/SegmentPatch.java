package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;

/**
 * Batches from a peer, and what may replace the corrupt data before them.
 *
 * @param firstBatchOffset data below it is never read
 * @param lostOffset no replica has the data from this offset to the first of {@code batches}
 */
public record SegmentPatch(ByteBuf batches, long firstBatchOffset, long lostOffset) {}
