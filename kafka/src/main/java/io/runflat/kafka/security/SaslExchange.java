package io.runflat.kafka.security;

/** The server side of one mechanism on one connection. It processes one token at a time, off the event loops. */
interface SaslExchange {
    SaslStep evaluateToken(String token, Credentials credentials);

    /** What the client is told about every {@link SaslStep.Failure}. */
    default String getFailureMessage() {
        return "Authentication failed: invalid user name or password";
    }
}
