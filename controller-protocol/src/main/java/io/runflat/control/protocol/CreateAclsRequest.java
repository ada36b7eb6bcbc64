package io.runflat.control.protocol;

import io.runflat.common.WireTag;
import io.runflat.metadata.security.Acl;
import java.util.List;

/** An ACL that exists already is a success. The response is sent once every unfenced broker has applied the change. */
@WireTag(20)
public record CreateAclsRequest(List<Acl> acls) implements ControllerRequest<Outcome.Response> {
    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(acls.size(), error);
    }
}
