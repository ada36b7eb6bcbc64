package io.runflat.control.protocol;

import io.runflat.common.WireTag;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import java.util.List;

/** Applies all changes of a group or none. Since cluster version 4. */
@WireTag(87)
public record AlterGroupConfigsRequest(List<Group> groups, boolean validateOnly)
        implements ControllerRequest<Outcome.Response> {
    /** @param replaceAll whether to remove every value first */
    public record Group(String groupId, List<Change> changes, boolean replaceAll) {}

    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(groups.size(), error);
    }
}
