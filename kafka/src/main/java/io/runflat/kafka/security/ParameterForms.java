package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The distinct forms of the stored credentials, which are computed once per change of the credentials. Thread-safe. */
public final class ParameterForms {
    /** What a challenge shows of a credential, besides random bits. */
    record Form(int iterationCount, int saltBytes) {
        /** As {@code saltBytes}, a salt of Kafka's tools, whose length varies. */
        static final int TEXT_SALT = 0;

        private static final Pattern TEXT_SALT_PATTERN = Pattern.compile("[0-9a-z]{20,26}");

        static Form classifyCredential(ScramCredential credential) {
            byte[] salt = credential.salt();
            boolean isText =
                    TEXT_SALT_PATTERN.matcher(new String(salt, US_ASCII)).matches();
            return new Form(credential.iterationCount(), isText ? TEXT_SALT : salt.length);
        }

        private long computeHash(long seed) {
            return new SplittableRandom(seed ^ ((long) saltBytes << Integer.SIZE | iterationCount)).nextLong();
        }
    }

    private Map<ScramCredential.Key, ScramCredential> lastCredentials = Map.of();
    private Map<ScramMechanism, Set<Form>> formsByMechanism = Map.of();

    /**
     * Returns the form with the highest hash under the secret {@code seed}, which changes for few seeds when a form
     * appears.
     */
    Form chooseForm(Map<ScramCredential.Key, ScramCredential> credentials, ScramMechanism mechanism, long seed) {
        return getForms(credentials, mechanism).stream()
                .max(Comparator.comparingLong(form -> form.computeHash(seed)))
                .orElse(new Form(ScramCredential.MIN_ITERATION_COUNT, Form.TEXT_SALT));
    }

    @SuppressWarnings("ReferenceEquality") // Images share their unchanged parts.
    private synchronized Set<Form> getForms(
            Map<ScramCredential.Key, ScramCredential> credentials, ScramMechanism mechanism) {
        if (credentials != lastCredentials) {
            lastCredentials = credentials;
            formsByMechanism = credentials.entrySet().stream()
                    .collect(Collectors.groupingBy(
                            entry -> entry.getKey().mechanism(),
                            Collectors.mapping(
                                    entry -> Form.classifyCredential(entry.getValue()), Collectors.toSet())));
        }
        return formsByMechanism.getOrDefault(mechanism, Set.of());
    }
}
