package io.runflat.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.runflat.common.Endpoint;
import io.runflat.controller.ControllerConfig;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.groups.model.GroupConfig;
import io.runflat.kafka.config.KafkaServerConfig.BrokerSetting;
import io.runflat.storage.StorageConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    private static final long GIB = 1L << 30;

    private final List<String> warnings = new ArrayList<>();

    @Test
    void brokerDefaultsFollowTheMachineAndUseLoopback() {
        NodeConfig config = parseConfig("log.dirs=/a, /b,");
        assertThat(config.getListeners().bound()).containsOnly(entry("PLAINTEXT", new Endpoint("127.0.0.1", 9092)));
        assertThat(config.createBrokerNodeConfig().identity().shardCount()).isEqualTo(2);
        assertThat(config.createBrokerNodeConfig().groups()).isEqualTo(GroupConfig.DEFAULTS);
        assertThat(config.createStorageConfig(100 * GIB).memory().budgetBytes()).isEqualTo(GIB);
        assertThat(config.findFaultControlFile()).isEmpty();
        assertThat(warnings).isEmpty();
    }

    @Test
    void scrubRateScalesWithTheRetentionUnlessItIsSet() {
        assertThat(parseConfig("log.dirs=/a").createStorageConfig(GIB).scrub()).isEqualTo(StorageConfig.Scrub.DEFAULT);
        assertThat(parseConfig("storage.scrub.bytes.per.second=1000")
                        .createStorageConfig(GIB)
                        .scrub())
                .isEqualTo(new StorageConfig.Scrub(1_000, StorageConfig.Scrub.DEFAULT.intervalMs(), false));
    }

    /** An acceptance raises the metadata version above the setting, so a second loss needs a higher value. */
    @Test
    void acceptsTheVersionThatFollowsTheHighestAcceptedLoss() {
        String overrides =
                "process.roles=controller;node.id=100;accepted.metadata.loss.broker.ids=1;accepted.metadata.loss.version=";
        long firstLossVersion = parseConfig(overrides + 100_000_000_000L)
                .createControllerConfig()
                .acceptedLossVersion();

        assertThatCode(() -> parseConfig(overrides + (firstLossVersion + 1))).doesNotThrowAnyException();
    }

    @Test
    void acceptedLossNeedsTheIdsOfBrokers() {
        String overrides = "process.roles=controller;node.id=100;accepted.metadata.loss.version=9";
        String idsKey = ";accepted.metadata.loss.broker.ids=";

        assertThat(parseConfig(overrides + idsKey + "3, 1")
                        .createControllerConfig()
                        .acceptedLossBrokerIds())
                .containsExactly(3, 1);
        assertThatThrownBy(() -> parseConfig(overrides))
                .hasMessageContaining("also set accepted.metadata.loss.broker.ids");
        assertThatThrownBy(() -> parseConfig(overrides + idsKey + "1,100"))
                .hasMessageContaining("100 is the ID of a controller");
        for (String brokerIds : List.of("1,1", "1,x", "-1", "1,,2")) {
            assertThatThrownBy(() -> parseConfig(overrides + idsKey + brokerIds))
                    .hasMessageContaining("a comma-separated list of broker IDs");
        }
    }

    @Test
    void controllerListensAtItsVoterAddressByDefault() {
        NodeConfig config = parseConfig("process.roles=controller;node.id=100");
        assertThat(config.getListeners().bound()).containsOnly(entry("CONTROLLER", new Endpoint("localhost", 9093)));
        ControllerConfig controllerConfig = config.createControllerConfig();
        assertThat(controllerConfig)
                .isEqualTo(new ControllerConfig(
                        100,
                        "test",
                        controllerConfig.voters(),
                        ControllerConfig.DEFAULT_SESSION_TIMEOUT_MS,
                        ControllerConfig.DEFAULT_RECOVERY_WAIT_MS,
                        ControllerConfig.DEFAULT_PLACEMENT_WIDTH,
                        /* autoLeaderRebalance= */ true,
                        SubstituteConfig.DEFAULT));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            listeners=a://:1 | 127.0.0.1:1 | 127.0.0.1:1
            listeners=A://:1;advertised.listeners=A://b1.example.com:2 | :1 | b1.example.com:2
            listeners=A://0.0.0.0:1;advertised.listeners=A://localhost:1 | 0.0.0.0:1 | localhost:1
            listeners=A://[::1]:1 | [::1]:1 | [::1]:1
            listeners=SSL://h:1;listener.security.protocol.map=SSL:PLAINTEXT,X:PLAINTEXT | h:1 | h:1
            """)
    void resolvesBoundAndAdvertisedAddresses(String overrides, String expectedBound, String expectedAdvertised) {
        Listeners listeners = parseConfig(overrides).getListeners();
        assertThat(listeners.bound().get(listeners.internalName())).hasToString(expectedBound);
        assertThat(listeners.getInternalEndpoint()).hasToString(expectedAdvertised);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            log.retention.hours=2 | 7200000
            log.retention.hours=-1 | -1
            log.retention.hours=2;log.retention.minutes=3 | 180000
            log.retention.minutes=3;log.retention.ms=4 | 4
            """)
    void smallestRetentionUnitTakesPrecedence(String overrides, String expectedMs) {
        assertThat(parseConfig(overrides).createKafkaServerConfig().brokerSettings())
                .containsEntry("log.retention.ms", new BrokerSetting(expectedMs, false))
                .containsEntry("num.shards", new BrokerSetting("2", true));
        assertThat(parseConfig(overrides)
                        .createBrokerNodeConfig()
                        .topicDefaults()
                        .settings())
                .containsOnly(entry("retention.ms", expectedMs));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            node.id=-1 | node.id=-1: expected an integer from 0 to 2147483647
            node.id=99999999999999999999 | expected an integer from 0
            node.id= | the value is empty
            node.id=100 | must differ from those in controller.quorum.voters
            process.roles=broker,controller | exactly one role; expected broker or controller
            process.roles=controller | expected an ID in controller.quorum.voters [100]
            process.roles=controller;node.id=100;log.dirs=/a,/b | one directory
            process.roles=controller;node.id=100;listeners=X://:1 | controller.listener.names [CONTROLLER]
            log.dirs="/a" | no quotes
            log.dirs=/a # fast disk | its own line
            log.dirs=/a,/a/. | /a occurs twice
            log.dirs=/a,/a/b | inside another
            log.dirs=, | the list is empty
            cluster.id=a\u200Bb | cluster.id=a<U+200B>b: the value has an invisible character
            listeners=localhost:9092 | expected a comma-separated list of NAME://HOST:PORT
            listeners=A://:70000 | port 70000
            listeners=A://:1,B://:1;inter.broker.listener.name=A | same address
            listeners=A://:1,B://:2 | Missing inter.broker.listener.name: expected one of the listeners [A, B]
            listeners=A://0.0.0.0:1 | Missing advertised.listeners: clients cannot connect to 0.0.0.0:1
            listeners=CONTROLLER://:1 | a broker must not have
            listeners=SSL://:1 | expected TLS on both or on neither
            listeners=A://:1;listener.security.protocol.map=A:SASL_SSL | no entry for listener CONTROLLER
            advertised.listeners=B://h:1 | B is not one of the listeners [PLAINTEXT]
            controller.quorum.voters=2@h:1,2@h:2 | 2 occurs twice
            controller.quorum.voters=2@h:1,3@h:1 | same address
            controller.quorum.voters=2@0.0.0.0:1 | no host that other nodes can connect to
            group.min.session.timeout.ms=2000000 | exceeds group.max.session.timeout.ms=1800000
            min.insync.replicas=0 | min.insync.replicas=0: expected an integer from 1
            log.cleanup.policy=archive | Invalid log.cleanup.policy=archive: expected delete, compact or compact,delete
            authorizer.class.name=X | there are no authorizer plugins
            min.insync.replica=2 | did you mean min.insync.replicas?
            log.cleaner.min.compaction.lag.mss=2 | did you mean log.cleaner.min.compaction.lag.ms?
            NUM_PARTITIONS=2 | did you mean num.partitions?
            retention.ms=2 | did you mean log.retention.ms?
            something=2 | Unknown setting "something"; docs/reference/configuration.md
            """)
    void rejectsWithTheCause(String overrides, String expectedMessage) {
        assertThatThrownBy(() -> parseConfig(overrides))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "sasl.oauthbearer.jwks.endpoint.url= | Missing sasl.oauthbearer.jwks.endpoint.url for listener C",
                "sasl.oauthbearer.expected.issuer= | Missing sasl.oauthbearer.expected.issuer",
                "listener.name.c.sasl.oauthbearer.expected.audience= | Missing sasl.oauthbearer.expected.audience",
                "sasl.oauthbearer.jwks.endpoint.url=keys.json | expected an https://",
                "sasl.oauthbearer.jwks.endpoint.url=file://etc/keys.json | expected an https://",
                "sasl.oauthbearer.jwks.endpoint.url=file:///no/keys.json | Invalid sasl.oauthbearer.jwks.endpoint.url for listener C",
                "listener.name.c.oauthbearer.sasl.oauthbearer.sub.claim.nam=a | did you mean sasl.oauthbearer.sub.claim.name"
            })
    void rejectsAnIncompleteOAuthListener(String overrides, String expectedMessage) {
        String listener = "listeners=C://:9092,I://:9094;inter.broker.listener.name=I;"
                + "listener.security.protocol.map=C:SASL_PLAINTEXT,I:PLAINTEXT,CONTROLLER:PLAINTEXT;sasl.enabled.mechanisms=OAUTHBEARER;"
                + "sasl.oauthbearer.jwks.endpoint.url=http://127.0.0.1:9/keys;sasl.oauthbearer.expected.issuer=a;"
                + "sasl.oauthbearer.expected.audience=b;";
        parseConfig(listener);

        assertThatThrownBy(() -> parseConfig(listener + overrides)).hasMessageContaining(expectedMessage);
    }

    @Test
    void reportsAllProblemsAtOnce() {
        assertThatThrownBy(() ->
                        NodeConfig.parseEntries(Map.of("node.id", "x"), new Machine(2, GIB, 4_096), warnings::add))
                .hasMessageContainingAll("Invalid node.id=x", "Missing process.roles", "Missing log.dirs");
    }

    @Test
    void warnsAboutIgnoredSettingsWithoutTheirValues() {
        parseConfig("num.io.threads=8;sasl.jaas.config=secret;broker.session.timeout.ms=9000;broker.rack=");
        assertThat(warnings)
                .containsExactly(
                        "num.io.threads is a Kafka setting that has no meaning in Runflat, and is ignored",
                        "sasl.jaas.config is a Kafka setting that has no meaning in Runflat, and is ignored",
                        "broker.session.timeout.ms is a controller setting, and is ignored on a broker");
    }

    /** {@code overrides} has entries separated by semicolons, which replace those of a minimal broker. */
    private NodeConfig parseConfig(String overrides) {
        String minimal =
                "process.roles=broker;node.id=1;cluster.id=test;controller.quorum.voters=100@localhost:9093;log.dirs=/data;";
        Map<String, String> entries = new LinkedHashMap<>();
        for (String entry : (minimal + overrides).split(";", 0)) {
            String[] keyAndValue = entry.split("=", 2);
            entries.put(keyAndValue[0], keyAndValue[1]);
        }
        return NodeConfig.parseEntries(entries, new Machine(2, 8 * GIB, 4_096), warnings::add);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "remote.storage.url=bucket | expected s3://BUCKET",
                "remote.storage.url=s3://bucket/../other | expected s3://BUCKET",
                "remote.storage.url=s3://bucket | Missing remote.storage.endpoint",
                "remote.storage.url=s3://bucket;remote.storage.endpoint=127.0.0.1:9 | expected https://HOST",
                "remote.storage.url=s3://bucket;remote.storage.endpoint=http://127.0.0.1:9 | Missing remote.storage.credentials.file",
                "remote.storage.url=s3://bucket;remote.storage.endpoint=http://127.0.0.1:9;remote.storage.credentials.file=/no/file | Cannot read remote.storage.credentials.file",
                "remote.storage.endpoint=http://127.0.0.1:9 | it needs remote.storage.url",
                "log.dirs=/a;remote.storage.url=file:///a/objects | must not be inside log.dirs",
                "remote.storage.ulr=s3://bucket | did you mean remote.storage.url"
            })
    void rejectsAnIncompleteObjectStore(String overrides, String expectedMessage) {
        assertThatThrownBy(() -> parseConfig(overrides))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }
}
