package io.runflat.control.protocol;

import io.runflat.common.Endpoint;
import io.runflat.common.WireTag;
import org.jspecify.annotations.Nullable;

/**
 * Adds or removes one controller. A cancelled change yields {@link ControllerError#TIMED_OUT} with a message.
 *
 * @param endpoint of the controller to add, or null to remove {@code voterId}
 * @param isRetry whether an earlier attempt had an unknown outcome, so that a completed change counts as success
 */
@WireTag(90)
public record AlterVotersRequest(int voterId, @Nullable Endpoint endpoint, boolean isRetry)
        implements ControllerRequest<Outcome> {
    @Override
    public Outcome createErrorResponse(ControllerError error) {
        return new Outcome(error, null);
    }
}
