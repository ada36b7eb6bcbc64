package io.runflat.control.protocol;

import io.runflat.common.TopicId;
import io.runflat.common.WireTag;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicDefaults;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates each valid topic. The response is sent once every unfenced broker has applied the creation. */
@WireTag(4)
public record CreateTopicsRequest(List<Topic> topics, TopicDefaults defaults, boolean validateOnly)
        implements ControllerRequest<CreateTopicsRequest.Response> {
    /** Selects the value from the defaults. Required for both counts when assignments are given. */
    public static final int USE_DEFAULT = -1;

    /** {@code assignments} has the replicas by partition index, or is empty for automatic placement. */
    public record Topic(
            String name,
            int partitionCount,
            int replicationFactor,
            List<List<Integer>> assignments,
            Map<String, String> settings) {}

    /** With {@code validateOnly}, {@code topicId} is all zero. */
    public record CreatedTopic(TopicId topicId, int partitionCount, int replicationFactor, TopicConfig config) {}

    /** {@code topic} is present on success. */
    public record Result(Outcome outcome, @Nullable CreatedTopic topic) {}

    /** {@code results} is parallel to the topics. */
    public record Response(List<Result> results) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(Collections.nCopies(topics.size(), new Result(new Outcome(error, null), null)));
    }
}
