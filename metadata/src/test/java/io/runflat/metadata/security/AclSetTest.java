package io.runflat.metadata.security;

import static io.runflat.metadata.security.AclOperation.ALL;
import static io.runflat.metadata.security.AclOperation.DESCRIBE;
import static io.runflat.metadata.security.AclOperation.READ;
import static io.runflat.metadata.security.AclOperation.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AclSetTest {
    private static final String ALICE = "User:alice";
    private static final String HOST = "127.0.0.1";

    private final List<Acl> acls = new ArrayList<>();

    @Test
    void matchesLiteralPrefixedAndWildcardNames() {
        addAcl("orders", false, ALICE, "*", READ, true);
        addAcl("bill", true, ALICE, "*", WRITE, true);
        assertThat(computeOperations("orders", false)).isEqualTo(AclOperation.encodeSet(READ, DESCRIBE));
        assertThat(computeOperations("billing", false)).isEqualTo(AclOperation.encodeSet(WRITE, DESCRIBE));
        assertThat(computeOperations("orders2", false)).isZero();
        assertThat(computeOperations("bil", false)).isZero();

        addAcl("*", false, "User:*", "*", DESCRIBE, true);
        assertThat(computeOperations("bil", false)).isEqualTo(DESCRIBE.getBit());
    }

    @Test
    void denialWinsAndImpliesNothing() {
        addAcl("orders", false, ALICE, "*", ALL, true);
        addAcl("o", true, "User:*", HOST, READ, false);
        addAcl("orders", false, ALICE, "127.0.0.2", WRITE, false);
        addAcl("orders", false, "User:bob", "*", ALL, false);
        assertThat(computeOperations("orders", false)).isEqualTo(~READ.getBit());
    }

    @Test
    void anyAclOfAResourceEndsTheDefaultPermission() {
        addAcl("orders", true, "User:bob", "*", READ, true);
        assertThat(computeOperations("orders", true)).isZero();
        assertThat(computeOperations("other", true)).isEqualTo(~0);
    }

    @Test
    void findsAWritableTopicUnlessEveryGrantIsCoveredByADenial() {
        addAcl("billing", true, ALICE, "*", WRITE, true);
        addAcl("billing", false, ALICE, "*", WRITE, false);
        assertThat(new AclSet(acls).isAllowedOnAnyTopic(ALICE, HOST, WRITE, false))
                .isTrue();

        addAcl("bill", true, ALICE, "*", ALL, false);
        assertThat(new AclSet(acls).isAllowedOnAnyTopic(ALICE, HOST, WRITE, false))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"ANY, 2", "MATCH, 4", "LITERAL, 1", "PREFIXED, 1"})
    void filterSelectsByPatternType(AclFilter.PatternType patternType, int expectedCount) {
        for (String name : List.of("orders", "ord", "*")) {
            addAcl(name, false, ALICE, "*", READ, true);
            addAcl(name, true, ALICE, "*", READ, true);
        }
        AclFilter filter = new AclFilter(ResourceType.TOPIC, "orders", patternType, null, null, null, null);
        assertThat(acls).filteredOn(filter::matchesAcl).hasSize(expectedCount);
    }

    private void addAcl(
            String name, boolean prefixed, String principal, String host, AclOperation operation, boolean allowed) {
        acls.add(new Acl(new ResourcePattern(ResourceType.TOPIC, name, prefixed), principal, host, operation, allowed));
    }

    private int computeOperations(String topicName, boolean allowIfNoAcl) {
        return new AclSet(acls).computeAllowedOperations(ALICE, HOST, ResourceType.TOPIC, topicName, allowIfNoAcl);
    }
}
