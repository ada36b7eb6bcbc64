package io.runflat.controller.protocol;

/** A request whose response has type {@code R}. */
public interface ControllerRequest<R> {
    /** Creates the response for a request that was refused as a whole or whose outcome is unknown. */
    R createErrorResponse(ControllerError error);
}
