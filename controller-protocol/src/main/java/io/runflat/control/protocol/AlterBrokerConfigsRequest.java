package io.runflat.control.protocol;

import io.runflat.common.WireTag;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import java.util.List;

/** Applies all changes of a broker or none. The response is sent once every unfenced broker has applied them. */
@WireTag(12)
public record AlterBrokerConfigsRequest(List<Broker> brokers, boolean validateOnly)
        implements ControllerRequest<Outcome.Response> {

    /**
     * @param brokerId {@link io.runflat.metadata.BrokerOverrides#CLUSTER_DEFAULT} for the default of all brokers
     * @param replaceAll whether to remove every value first
     */
    public record Broker(int brokerId, List<Change> changes, boolean replaceAll) {}

    @Override
    public Outcome.Response createErrorResponse(ControllerError error) {
        return Outcome.Response.createUniform(brokers.size(), error);
    }
}
