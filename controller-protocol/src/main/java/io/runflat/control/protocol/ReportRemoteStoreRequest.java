package io.runflat.control.protocol;

import io.runflat.common.TopicId;
import io.runflat.common.WireTag;
import java.util.List;

/**
 * Reports objects that a broker has stored and read back. Each report stays true, so it needs no epoch.
 *
 * @param storeId names the identity object. The first report's becomes the cluster's, and one with another is rejected
 * @param tombstonedTopicIds the deleted topics whose tombstones are in that store
 */
@WireTag(70)
public record ReportRemoteStoreRequest(long storeId, List<TopicId> tombstonedTopicIds)
        implements ControllerRequest<ReportRemoteStoreRequest.Response> {

    public record Response(ControllerError error) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(error);
    }
}
