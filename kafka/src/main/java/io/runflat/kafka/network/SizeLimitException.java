package io.runflat.kafka.network;

/** The request exceeds a limit of the reader. Has no stack trace, since it also selects the slow path. */
final class SizeLimitException extends RuntimeException {
    SizeLimitException(String excess) {
        super("request has " + excess, null, false, false);
    }
}
