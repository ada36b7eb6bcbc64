package io.runflat.kafka.security;

import io.runflat.metadata.security.Acl;
import java.io.IOException;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;
import org.jspecify.annotations.Nullable;

/** Applies {@code ssl.principal.mapping.rules}. Thread-safe. */
public final class PrincipalMapper {
    private final SslPrincipalMapper rules;

    /** @throws IllegalArgumentException if {@code rulesText} is malformed */
    public PrincipalMapper(String rulesText) {
        // Kafka's parser skips the text that it does not understand.
        if (!rulesText.matches("(DEFAULT|RULE:.*/.*/.*)")) {
            throw new IllegalArgumentException();
        }
        rules = SslPrincipalMapper.fromRules(rulesText);
    }

    /** Returns a principal such as {@code User:alice}, or null if no rule matches {@code subject}. */
    public @Nullable String findPrincipal(String subject) {
        try {
            return Acl.USER_PREFIX + rules.getName(subject);
        } catch (IOException _) {
            return null;
        }
    }
}
