package io.runflat.control.protocol;

import io.runflat.common.WireTag;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclFilter;
import java.util.Collections;
import java.util.List;

/** The response is sent once every unfenced broker has applied the change. */
@WireTag(21)
public record DeleteAclsRequest(List<AclFilter> filters) implements ControllerRequest<DeleteAclsRequest.Response> {
    /** An ACL that several filters match is listed for the first. */
    public record Result(Outcome outcome, List<Acl> deletedAcls) {}

    /** {@code results} is parallel to the filters. */
    public record Response(List<Result> results) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(Collections.nCopies(filters.size(), new Result(new Outcome(error, null), List.of())));
    }
}
