package io.runflat.controller.service;

import io.runflat.control.protocol.ControllerError;

/** Answers one request, exactly once. */
public interface ControllerResponder {
    void sendResponse(byte[] body);

    void sendFailure(ControllerError error);
}
