package io.runflat.control.protocol;

import io.runflat.common.WireTag;
import io.runflat.metadata.security.Acl;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ACL that exists already is a success. The response is sent once every unfenced broker has applied the change.
 *
 * @param allowIfNoAcl the sender's {@code allow.everyone.if.no.acl.found}; null before release 0.5.0
 */
@WireTag(20)
public record CreateAclsRequest(List<Acl> acls, @Nullable Boolean allowIfNoAcl)
        implements ControllerRequest<Outcome.Response> {
    public CreateAclsRequest(List<Acl> acls) {
        this(acls, false);
    }

    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(acls.size(), error);
    }
}
