package io.runflat.kafka.record;

/** A compressed batch expands beyond the caller's limit. Has no stack trace, since it also selects the slow path. */
public final class DecompressionLimitException extends RuntimeException {
    DecompressionLimitException(long limitBytes) {
        super("the records decompress to more than " + limitBytes + " bytes", null, false, false);
    }
}
