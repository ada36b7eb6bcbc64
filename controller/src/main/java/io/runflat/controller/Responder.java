package io.runflat.controller;

import io.runflat.controller.protocol.ControllerError;

/** Answers one request, exactly once. */
interface Responder {
    void sendResponse(byte[] body);

    void sendFailure(ControllerError error);
}
