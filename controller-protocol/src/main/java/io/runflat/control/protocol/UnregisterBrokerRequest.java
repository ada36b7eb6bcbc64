package io.runflat.control.protocol;

import io.runflat.common.WireTag;

/** Removes a broker that has no replica and no session. It is rejected in any epoch other than {@code brokerEpoch}. */
@WireTag(13)
public record UnregisterBrokerRequest(int brokerId, long brokerEpoch) implements ControllerRequest<Outcome> {
    @Override
    public Outcome createErrorResponse(ControllerError error) {
        return new Outcome(error, null);
    }
}
