package io.runflat.kafka.security;

/** The server side of one mechanism on one connection. It processes one token at a time, off the event loops. */
interface SaslExchange {
    SaslStep evaluateToken(String token, Credentials credentials);
}
