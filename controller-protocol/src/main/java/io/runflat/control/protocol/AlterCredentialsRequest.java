package io.runflat.control.protocol;

import io.runflat.common.WireTag;
import io.runflat.metadata.MetadataRecord;
import java.util.List;

/** Applies all changes of a user or none. The response is sent once every unfenced broker has applied them. */
@WireTag(22)
public record AlterCredentialsRequest(List<List<MetadataRecord.Credential>> changesByUser)
        implements ControllerRequest<Outcome.Response> {
    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(changesByUser.size(), error);
    }
}
