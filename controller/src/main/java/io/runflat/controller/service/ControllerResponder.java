package io.runflat.controller.service;

import io.runflat.common.audit.Caller;
import io.runflat.control.protocol.ControllerError;

/** Answers one request, exactly once. */
public interface ControllerResponder {
    /** The broker or operator that has sent the request. */
    Caller getPeer();

    void sendResponse(byte[] body);

    void sendFailure(ControllerError error);
}
