package io.runflat.control.protocol;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import java.util.List;

/**
 * Moves replicas among the directories of one broker. Requires {@link io.runflat.metadata.ClusterVersion#BALANCING}.
 */
@WireTag(76)
public record AlterReplicaDirectoriesRequest(int brokerId, List<Replica> replicas)
        implements ControllerRequest<Outcome.Response> {
    public record Replica(PartitionId partitionId, DirectoryId directoryId) {}

    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(replicas.size(), error);
    }
}
