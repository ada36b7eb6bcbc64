package io.runflat.control.protocol;

import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts, replaces or cancels reassignments. Their progress is visible in the cluster image. */
@WireTag(9)
public record AlterReassignmentsRequest(List<Reassignment> reassignments, boolean allowReplicationFactorChange)
        implements ControllerRequest<Outcome.Response> {

    /** Null {@code targetReplicas} cancels the current reassignment. */
    public record Reassignment(
            PartitionId partitionId, @Nullable List<Integer> targetReplicas) {}

    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(reassignments.size(), error);
    }
}
