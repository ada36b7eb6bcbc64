package io.runflat.storage;

import java.util.function.LongConsumer;

/** Like {@link RangeAuditor}, for a reader that waits. It does not wait for the replicas that are down. */
public interface ReadAuditor {
    /**
     * Passes to {@code callback} the end of a prefix of the committed {@code range} that no replica contradicts. That
     * prefix is empty if the comparison must be repeated later. {@code callback} never runs inline.
     */
    void auditPrefix(OffsetRange range, LongConsumer callback);
}
