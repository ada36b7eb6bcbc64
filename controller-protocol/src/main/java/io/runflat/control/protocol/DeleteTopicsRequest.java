package io.runflat.control.protocol;

import io.runflat.common.TopicId;
import io.runflat.common.WireTag;
import java.util.List;

/** The response is sent once every unfenced broker has applied the deletion. */
@WireTag(5)
public record DeleteTopicsRequest(List<TopicId> topicIds) implements ControllerRequest<Outcome.Response> {
    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(topicIds.size(), error);
    }
}
