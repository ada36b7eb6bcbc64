package io.runflat.control.protocol;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import java.util.List;

/** Adds to the {@link io.runflat.metadata.PartitionInfo#deletedPrefixes} of partitions that the sender leads. */
@WireTag(50)
public record DeleteRecordsRequest(List<Deletion> deletions) implements ControllerRequest<Outcome.Response> {
    /**
     * @param prefix the sender's leader epoch, which must be the current one, and an offset from its log start to its
     *     high watermark. It then includes the earlier prefixes, unless a forced election has shortened the log
     */
    public record Deletion(PartitionId partitionId, LogPosition prefix) {}

    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(deletions.size(), error);
    }
}
