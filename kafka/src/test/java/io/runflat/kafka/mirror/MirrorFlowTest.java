package io.runflat.kafka.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Map;
import org.junit.jupiter.api.Test;

class MirrorFlowTest {
    private static final Map<String, String> ENTRIES = Map.of(
            "a.bootstrap.servers", "a:9092",
            "b.bootstrap.servers", "b:9092",
            "a->b.enabled", "true",
            "security.protocol", "SSL",
            "b.security.protocol", "SASL_SSL",
            "b.sasl.jaas.config", "shared-secret",
            "b.admin.sasl.jaas.config", "admin-secret");

    private final MirrorFlow flow = new MirrorFlow(ENTRIES, "a", "b");

    @Test
    void theMostSpecificClientSettingApplies() {
        assertThat(flow.createClientSettings("a", "admin"))
                .isEqualTo(Map.of("bootstrap.servers", "a:9092", "security.protocol", "SSL"));
        assertThat(flow.createClientSettings("b", "consumer"))
                .containsEntry("security.protocol", "SASL_SSL")
                .containsEntry("sasl.jaas.config", "shared-secret");
        assertThat(flow.createClientSettings("b", "admin")).containsEntry("sasl.jaas.config", "admin-secret");
        assertThat(flow.toString()).doesNotContain("secret");
    }

    @Test
    void rejectsAnUnknownAliasAndADisabledDirection() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new MirrorFlow(ENTRIES, "a", "c"))
                .withMessage("c.bootstrap.servers is not set");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new MirrorFlow(ENTRIES, "b", "a"))
                .withMessage("b->a.enabled is not true");
    }
}
