package io.runflat.control.protocol;

import io.runflat.common.TopicId;
import io.runflat.common.WireTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies all changes of a topic or none. The response is sent once every unfenced broker has applied them. */
@WireTag(7)
public record AlterTopicConfigsRequest(List<Topic> topics, boolean validateOnly)
        implements ControllerRequest<Outcome.Response> {

    /** The tags are Kafka's operation codes. {@code APPEND} and {@code SUBTRACT} apply to lists. */
    public enum Operation {
        @WireTag(0)
        SET,
        @WireTag(1)
        DELETE,
        @WireTag(2)
        APPEND,
        @WireTag(3)
        SUBTRACT
    }

    public record Change(
            String name, Operation operation, @Nullable String value) {}

    /** {@code replaceAll} first removes every override, as Kafka's non-incremental AlterConfigs does. */
    public record Topic(TopicId topicId, List<Change> changes, boolean replaceAll) {}

    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(topics.size(), error);
    }
}
