package io.runflat.local;

/** A failure whose message is complete enough to show to the user without a stack trace. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
