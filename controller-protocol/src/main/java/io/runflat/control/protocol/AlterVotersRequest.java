package io.runflat.control.protocol;

import io.runflat.common.Endpoint;
import io.runflat.common.WireTag;
import io.runflat.common.audit.Caller;
import org.jspecify.annotations.Nullable;

/**
 * Adds or removes one controller. A cancelled change yields {@link ControllerError#TIMED_OUT} with a message.
 *
 * @param endpoint of the controller to add, or null to remove {@code voterId}
 * @param isRetry whether an earlier attempt had an unknown outcome, so that a completed change counts as success
 * @param caller the client for which a broker sends the request, for the audit log
 */
@WireTag(90)
public record AlterVotersRequest(
        int voterId,
        @Nullable Endpoint endpoint,
        boolean isRetry,
        @Nullable Caller caller) implements ControllerRequest<Outcome> {
    public AlterVotersRequest(int voterId, @Nullable Endpoint endpoint, boolean isRetry) {
        this(voterId, endpoint, isRetry, null);
    }

    @Override
    public Outcome createErrorResponse(ControllerError error) {
        return new Outcome(error, null);
    }
}
