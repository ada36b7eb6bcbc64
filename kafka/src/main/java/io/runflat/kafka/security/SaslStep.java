package io.runflat.kafka.security;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The server's reaction to one token of a client. */
public sealed interface SaslStep {
    record Challenge(byte[] token) implements SaslStep {}

    /**
     * @param login null unless the credential is in the metadata
     * @param lifetimeMs for how long the credential is valid, or {@link Long#MAX_VALUE}
     */
    record Success(byte[] token, String user, @Nullable Login login, long lifetimeMs) implements SaslStep {}

    /** The same token must be evaluated again after {@code event}, which may complete on any thread. */
    record Deferral(CompletableFuture<?> event) implements SaslStep {}

    /** The token cannot be checked now. The connection closes without a verdict, so that the client retries. */
    record Unavailability(String reason) implements SaslStep {}

    /** {@code reason} is only for the log. It does not quote an unknown name, which may be a misplaced password. */
    record Failure(String reason) implements SaslStep {
        static final Failure MALFORMED = new Failure("the token is malformed or names another authorization ID");
        static final Failure UNKNOWN_USER = new Failure("the user has no credential for the mechanism");

        static Failure createWrongPassword(String user) {
            return new Failure("the password of user " + user + " is wrong");
        }
    }
}
