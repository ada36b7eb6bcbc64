package io.runflat.transport.tls;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Kafka's {@code ssl.*} settings of one listener or client. {@link #toString} does not reveal them. */
public final class TlsSettings {
    private final Function<String, @Nullable String> lookup;

    /** {@code lookup} returns the value of a name such as {@code ssl.keystore.location}, or null. */
    public TlsSettings(Function<String, @Nullable String> lookup) {
        this.lookup = lookup;
    }

    /** An empty value counts as absent. */
    Optional<String> findValue(String name) {
        return Optional.ofNullable(lookup.apply(name)).filter(value -> !value.isEmpty());
    }

    Optional<List<String>> findList(String name) {
        return findValue(name).map(value -> List.of(value.split("\\s*,\\s*")));
    }

    /** As in Kafka, only an explicit empty value disables the check. */
    boolean isHostNameVerified() {
        return !"".equals(lookup.apply("ssl.endpoint.identification.algorithm"));
    }
}
