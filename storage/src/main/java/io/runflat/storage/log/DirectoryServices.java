package io.runflat.storage.log;

import io.runflat.common.TokenBucket;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.segment.SegmentFiles;
import io.runflat.storage.segment.SegmentReader;
import io.runflat.storage.segment.SegmentWriter;
import io.runflat.storage.wal.WalFilePool;
import io.runflat.storage.wal.WalWriter;
import java.util.concurrent.atomic.AtomicLong;

/** The components of a directory that serve all of its shards. */
public record DirectoryServices(
        DirectoryContext context,
        WalWriter walWriter,
        WalFilePool walFiles,
        SegmentFiles segmentFiles,
        SegmentWriter segmentWriter,
        SegmentReader segmentReader,
        TokenBucket scrubRate,
        AtomicLong highestLogId,
        ProducerQuota producerQuota) {}
