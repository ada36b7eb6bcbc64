package io.runflat.bench.connections;

/** The broker gave a wrong answer. */
public final class ViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ViolationException(String message) {
        super(message);
    }
}
