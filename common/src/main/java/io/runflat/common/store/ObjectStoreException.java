package io.runflat.common.store;

import java.io.IOException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A failed request to an {@link ObjectStore}. */
public final class ObjectStoreException extends IOException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The store has no object with the key, or the object ends before the requested range. */
        NOT_FOUND,
        /** The object's content is not what was stored. */
        CORRUPT,
        /** The store refuses to return this object, although it returns others: it may be archived or encrypted. */
        UNREADABLE,
        /** The store has rejected the request, usually for its bucket or credentials. The message names the setting. */
        MISCONFIGURED,
        /** A timeout, throttling or any other failure, which implies nothing about the object. */
        UNAVAILABLE
    }

    private final Reason reason;

    public ObjectStoreException(Reason reason, String message) {
        this(reason, message, null);
    }

    public ObjectStoreException(Reason reason, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.reason = reason;
    }

    /** Returns the failure of a store's future. Any other exception is a violated invariant. */
    public static ObjectStoreException unwrapFailure(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof ObjectStoreException exception) {
            return exception;
        }
        throw new IllegalStateException("An object store request failed with an unexpected exception", failure);
    }

    /** Whether the store has responded, with something other than the object. */
    public boolean isDamage() {
        return reason == Reason.NOT_FOUND || reason == Reason.CORRUPT || reason == Reason.UNREADABLE;
    }

    public Reason getReason() {
        return reason;
    }
}
