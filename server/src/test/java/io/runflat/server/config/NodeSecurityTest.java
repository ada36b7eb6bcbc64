package io.runflat.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.runflat.control.protocol.ControllerServices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSecurityTest {
    private static final String TLS =
            "listeners=A://:1,B://:2&inter.broker.listener.name=B&listener.security.protocol.map=A:SASL_SSL,B:SSL,CONTROLLER:SSL&super.users=User:CN=node&";

    private final List<String> warnings = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            super.users=User:admin | including this node, User:CN=node
            super.users=User:a,User:b | semicolon-separated
            listener.security.protocol.map=B:SSL,CONTROLLER:SSL | no entry for listener A
            listener.security.protocol.map=A:SSL,B:SSL,CONTROLLER:PLAINTEXT | TLS on both or on neither
            listener.security.protocol.map=A:SSL,B:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT | cannot use SASL_PLAINTEXT
            listener.security.protocol.map=A:SASL_PLAINTEXT,B:SSL,CONTROLLER:SSL&sasl.enabled.mechanisms=PLAIN | needs SASL_SSL
            listener.name.c.ssl.client.auth=required | expected one of the listeners
            listener.name.a.ssl.client.auht=required | did you mean ssl.client.auth?
            listener.name.a.ssl.client.auth=yes | Invalid listener.name.a.ssl.client.auth=yes
            listener.name.a.ssl.keystore.key=s3cret | Listener A: Cannot load ssl.keystore.key
            ssl.truststore.certificates= | Missing ssl.truststore.location
            ssl.principal.mapping.rules=CN | expected a comma-separated list of RULE
            sasl.enabled.mechanisms=GSSAPI | other mechanisms are not supported
            sasl.bootstrap.password=s3cret # "x" | together with sasl.bootstrap.password
            MIIEvQs3cret=&-----END=PRIVATE KEY----- | end each line but the last with a backslash
            ssl.keystore.key=-----BEGIN PRIVATE KEY-----&MIGHs3cretAgEA-----END=PRIVATE KEY----- | with no space after it
            MIGHAgEAMBMGByqGSM49s3cretAgEGCCqG= | after super.users
            sasl.bootstrap.password=&s3cret=&s3cret.two=x | after sasl.bootstrap.password
            ssl.key.pasword=-----BEGIN&s3cret= | did you mean ssl.key.password?
            sasl.bootstrap.password=x&num.partitons=1 | did you mean num.partitions?
            node.id=1ssl.key.password=s3cret | Invalid node.id
            ssl.keystore.location=-----BEGIN PRIVATE KEY-----s3cret | Invalid ssl.keystore.location
            max.connections.per.ip.overrides=host:1 | IP_ADDRESS:COUNT
            """)
    void rejectsUnsafeSettingsWithoutPrintingSecrets(String overrides, String expectedMessage) {
        assertThatThrownBy(() -> parseConfig(TLS + overrides))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("s3cret");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            listeners=A://0.0.0.0:1&advertised.listeners=A://broker:1 | read and overwrite records
            process.roles=controller&node.id=100&listeners=CONTROLLER://0.0.0.0:9093 | replace SCRAM credentials
            listeners=SASL_PLAINTEXT://:1,PLAINTEXT://:2 | super.users is empty
            listeners=SASL_PLAINTEXT://:1,PLAINTEXT://:2&super.users=User:ANONYMOUS | PLAINTEXT gives unauthenticated clients access to everything
            """)
    void warnsAboutWhatIsExposed(String overrides, String expectedWarning) throws Exception {
        parseConfig(overrides);
        assertThat(warnings).singleElement().asString().contains(expectedWarning);
    }

    @Test
    void authenticationOnOneListenerEnablesAuthorizationOnAll() throws Exception {
        assertThat(parseConfig(TLS).getSecurity().getClientConfig().authorizationEnabled())
                .isTrue();
        assertThat(parseConfig("listeners=PLAINTEXT://:1")
                        .getSecurity()
                        .getClientConfig()
                        .authorizationEnabled())
                .isFalse();
        assertThat(warnings).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        ControllerServices.HEARTBEATS + ",CONTROLLER",
        ControllerServices.REQUESTS + ",CONTROLLER",
        ControllerServices.PEER_PROBES + ",B",
        "replication-live/0,B"
    })
    void selectsTlsContextByServiceAtAnyAddress(String serviceName, String expectedListenerName) throws Exception {
        NodeSecurity security = parseConfig(TLS).getSecurity();

        assertThat(security.createInternalSecurity().findContext().apply(serviceName))
                .isNotNull()
                .isSameAs(security.getTlsContexts().get(expectedListenerName));
    }

    @Test
    void leavesFileDescriptorsForTheDataDirectoriesByDefault() throws Exception {
        assertThat(parseConfig("listeners=PLAINTEXT://:1")
                        .getSecurity()
                        .getClientConfig()
                        .limits()
                        .maxConnectionCount())
                .isEqualTo(3_072);
    }

    @Test
    void lowersMaxConnectionsToWhatTheFileLimitCovers() throws Exception {
        NodeConfig config = parseConfig("listeners=PLAINTEXT://:1&max.connections=5000");

        assertThat(config.getSecurity().getClientConfig().limits().maxConnectionCount()
                        + config.getMaxUnidentifiedConnectionCount())
                .isEqualTo(4_096 - 384);
        assertThat(warnings).singleElement().asString().contains("max.connections=5000 is lowered");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            allow.everyone.if.no.acl.found=true | true
            ssl.client.auth=none | true
            listener.name.b.ssl.client.auth=none | false
            listener.security.protocol.map=A:SSL,B:SSL,CONTROLLER:SSL | false
            listeners=B://:2 | false
            listeners=B://:2&authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer | true
            """)
    void interBrokerListenerAuthenticatesBesideOneThatDoes(String overrides, boolean authenticates) throws Exception {
        NodeConfig config = parseConfig(TLS + overrides);

        assertThat(config.getSecurity().getClientConfig().listeners().get("B").isAuthenticating())
                .isEqualTo(authenticates);
        assertThat(warnings).noneMatch(warning -> warning.contains("unauthenticated clients"));
    }

    @Test
    void configurationOfTheFrontEndDoesNotPrintSecrets() throws Exception {
        NodeConfig config = parseConfig(TLS
                + "sasl.bootstrap.user=admin&sasl.bootstrap.password=s3cret&listener.name.a.ssl.key.password=s3cret");
        assertThat(config.createKafkaServerConfig().toString()).doesNotContain("s3cret", "PRIVATE KEY");
    }

    /** {@code overrides} has entries separated by ampersands, which replace those of a broker with a certificate. */
    private NodeConfig parseConfig(String overrides) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=node")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Map<String, String> entries = new LinkedHashMap<>();
        entries.put("ssl.keystore.key", identity.getPrivateKeyPEM());
        entries.put("ssl.keystore.certificate.chain", identity.getCertificatePEM());
        entries.put("ssl.truststore.certificates", identity.getCertificatePEM());
        String minimal =
                "process.roles=broker&node.id=1&cluster.id=test&controller.quorum.voters=100@localhost:9093&log.dirs=/data&";
        for (String entry : (minimal + overrides).split("&", 0)) {
            String[] keyAndValue = entry.split("=", 2);
            entries.put(keyAndValue[0], keyAndValue[1]);
        }
        return NodeConfig.parseEntries(entries, new Machine(2, 8L << 30, 4_096), warnings::add);
    }
}
