package io.runflat.controller.service;

import io.runflat.controller.protocol.ControllerError;

/** Answers one request, exactly once. */
public interface Responder {
    void sendResponse(byte[] body);

    void sendFailure(ControllerError error);
}
