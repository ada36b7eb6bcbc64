/** Requests about a leader's offsets: ListOffsets, OffsetForLeaderEpoch and DeleteRecords. */
@NullMarked
package io.runflat.kafka.offset;

import org.jspecify.annotations.NullMarked;
