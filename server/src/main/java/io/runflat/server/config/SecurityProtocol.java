package io.runflat.server.config;

/** A value of {@code listener.security.protocol.map}. */
enum SecurityProtocol {
    PLAINTEXT,
    SSL,
    SASL_PLAINTEXT,
    SASL_SSL;

    boolean usesTls() {
        return this == SSL || this == SASL_SSL;
    }

    boolean usesSasl() {
        return this == SASL_PLAINTEXT || this == SASL_SSL;
    }
}
