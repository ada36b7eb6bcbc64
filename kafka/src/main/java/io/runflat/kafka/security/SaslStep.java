package io.runflat.kafka.security;

/** The server's reaction to one token of a client. */
public sealed interface SaslStep {
    record Challenge(byte[] token) implements SaslStep {}

    record Success(byte[] token, Login login) implements SaslStep {
        public String getUser() {
            return login.key().user();
        }
    }

    /** {@code reason} is only for the log. It does not quote an unknown name, which may be a misplaced password. */
    record Failure(String reason) implements SaslStep {
        static final Failure MALFORMED = new Failure("the token is malformed or names another authorization ID");
        static final Failure UNKNOWN_USER = new Failure("the user has no credential for the mechanism");

        static Failure createWrongPassword(String user) {
            return new Failure("the password of user " + user + " is wrong");
        }
    }
}
