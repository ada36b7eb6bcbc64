package io.runflat.control.protocol;

import io.runflat.common.WireTag;

/** Reserves a block of producer IDs. No ID is ever in two blocks. */
@WireTag(10)
public record AllocateProducerIdsRequest(int brokerId, long brokerEpoch)
        implements ControllerRequest<AllocateProducerIdsRequest.Response> {

    /**
     * Kafka and controllers of version 1 count from 0. A cluster's IDs start at a random value from this one to twice
     * as much, so a producer that outlives its cluster shares its ID with no producer of the next.
     */
    public static final long MIN_PRODUCER_ID = 1L << 61;

    public record Response(ControllerError error, long firstProducerId, int count) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(error, -1, 0);
    }
}
