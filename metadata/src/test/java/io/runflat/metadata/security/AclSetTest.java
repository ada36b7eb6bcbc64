package io.runflat.metadata.security;

import static io.runflat.metadata.security.AclOperation.ALL;
import static io.runflat.metadata.security.AclOperation.DESCRIBE;
import static io.runflat.metadata.security.AclOperation.READ;
import static io.runflat.metadata.security.AclOperation.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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

    @Test
    void indexAgreesWithAScanOfAllAcls() {
        Random random = new Random(1);
        List<String> principals = List.of(ALICE, "User:*", "User:bob");
        List<String> hosts = List.of(HOST, "*", "127.0.0.2");
        for (int round = 0; round < 300; round++) {
            acls.clear();
            for (int i = 0; i < 12; i++) {
                addAcl(
                        random.nextInt(40) == 0 ? "*" : createName(random),
                        random.nextBoolean(),
                        principals.get(random.nextInt(3)),
                        hosts.get(random.nextInt(3)),
                        List.of(READ, WRITE, DESCRIBE, ALL).get(random.nextInt(4)),
                        random.nextInt(3) > 0);
            }
            for (int i = 0; i < 20; i++) {
                String name = createName(random);
                List<Acl> matches = acls.stream()
                        .filter(acl -> acl.pattern().matchesName(name))
                        .toList();
                int allowedSet = matches.isEmpty() ? ~0 : 0;
                int deniedSet = 0;
                for (Acl acl : matches.stream()
                        .filter(acl -> acl.matchesClient(ALICE, HOST))
                        .toList()) {
                    allowedSet |= acl.allowed() ? acl.operation().getAllowedSet() : 0;
                    deniedSet |= acl.allowed() ? 0 : acl.operation().getDeniedSet();
                }
                assertThat(computeOperations(name, true))
                        .as("%s under %s", name, acls)
                        .isEqualTo(allowedSet & ~deniedSet);
            }
        }
    }

    @Test
    void decisionDoesNotVisitTheAclsOfOtherPrincipals() {
        for (int i = 0; i < 29_000; i++) {
            addAcl("telemetry.", true, "User:truck-" + i, "*", WRITE, true);
        }
        AclSet set = new AclSet(acls);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();

        for (int i = 0; i < 30_000; i++) {
            assertThat(set.computeAllowedOperations(ALICE, HOST, ResourceType.TOPIC, "telemetry." + i, true))
                    .isZero();
        }

        assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNanos))
                .isLessThan(Duration.ofSeconds(2));
    }

    private static String createName(Random random) {
        return Integer.toBinaryString(2 + random.nextInt(30)).substring(1);
    }

    private void addAcl(
            String name, boolean prefixed, String principal, String host, AclOperation operation, boolean allowed) {
        acls.add(new Acl(new ResourcePattern(ResourceType.TOPIC, name, prefixed), principal, host, operation, allowed));
    }

    private int computeOperations(String topicName, boolean allowIfNoAcl) {
        return new AclSet(acls).computeAllowedOperations(ALICE, HOST, ResourceType.TOPIC, topicName, allowIfNoAcl);
    }
}
