package io.runflat.bench;

/** A failure whose message is complete enough to show to the user without a stack trace. */
public final class BenchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BenchException(String message) {
        super(message);
    }

    public BenchException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
