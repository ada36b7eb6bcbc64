package io.runflat.control.protocol;

import io.runflat.common.WireTag;
import io.runflat.metadata.MetadataRecord;
import java.util.List;

/** Applies all changes of an entity or none. The response is sent once every unfenced broker has applied them. */
@WireTag(23)
public record AlterQuotasRequest(List<List<MetadataRecord.Quota>> changesByEntity, boolean validateOnly)
        implements ControllerRequest<Outcome.Response> {
    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(changesByEntity.size(), error);
    }
}
