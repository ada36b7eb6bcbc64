package io.runflat.cli.operator;

/** A failure whose message is complete enough to show to the user without a stack trace. */
final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CommandException(String message) {
        super(message);
    }

    CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
