package io.runflat.kafka.codec;

/** The request exceeds a limit of the reader. Has no stack trace, since it also selects the slow path. */
public final class SizeLimitException extends RuntimeException {
    SizeLimitException(String excess) {
        super("request has " + excess, null, false, false);
    }
}
