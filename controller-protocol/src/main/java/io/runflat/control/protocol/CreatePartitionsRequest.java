package io.runflat.control.protocol;

import io.runflat.common.TopicId;
import io.runflat.common.WireTag;
import java.util.List;

/** Adds partitions to topics. The response is sent once every unfenced broker has applied the change. */
@WireTag(6)
public record CreatePartitionsRequest(List<Topic> topics, boolean validateOnly)
        implements ControllerRequest<Outcome.Response> {

    /**
     * @param partitionCount the new total
     * @param assignments the replicas of each added partition, or empty for automatic placement
     */
    public record Topic(TopicId topicId, int partitionCount, List<List<Integer>> assignments) {}

    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(topics.size(), error);
    }
}
