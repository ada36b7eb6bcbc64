package io.runflat.controller.protocol;

import io.runflat.common.codec.WireTag;

/** Reserves a block of producer IDs. No ID is ever in two blocks. */
@WireTag(10)
public record AllocateProducerIdsRequest(int brokerId, long brokerEpoch)
        implements ControllerRequest<AllocateProducerIdsRequest.Response> {

    public record Response(ControllerError error, long firstProducerId, int count) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(error, -1, 0);
    }
}
