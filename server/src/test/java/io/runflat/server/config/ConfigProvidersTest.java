package io.runflat.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.kafka.config.KafkaServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigProvidersTest {
    private static final String SECRET = "s3cret$1\\x";
    private static final String PROVIDERS = "config.providers=file, dir,env;"
            + "config.providers.file.class=org.apache.kafka.common.config.provider.FileConfigProvider;"
            + "config.providers.dir.class=org.apache.kafka.common.config.provider.DirectoryConfigProvider;"
            + "config.providers.env.class=org.apache.kafka.common.config.provider.EnvVarConfigProvider;";

    @TempDir
    Path directory;

    @BeforeEach
    void writeFiles() throws IOException {
        Files.writeString(directory.resolve("password"), SECRET + "\n");
        Files.writeString(directory.resolve("values"), "id=7\nvoter=100\nzone=a\nempty=\n");
        Files.write(directory.resolve("binary"), new byte[] {(byte) 0xff});
    }

    @Test
    void substitutesVariablesAndDescribesNoSecret() {
        NodeConfig config = parseConfig(PROVIDERS
                + "node.id=${file:DIR/values:id};broker.rack=zone-${file:DIR/values:zone}${file:DIR/values:id};"
                + "sasl.bootstrap.user=admin;sasl.bootstrap.password=${dir:DIR:password};ssl.key.password=${env:PATH}");

        KafkaServerConfig server = config.createKafkaServerConfig();
        assertThat(config.getNodeId()).isEqualTo(7);
        assertThat(server.brokerSettings().get("broker.rack").value()).isEqualTo("zone-a7");
        assertThat(server.security().bootstrapUser().password()).isEqualTo(SECRET);
        assertThat(server.brokerSettings().toString()).doesNotContain("s3cret", System.getenv("PATH"));
    }

    @Test
    void substitutesNothingWithoutProviders() {
        NodeConfig config = parseConfig("sasl.bootstrap.user=admin;sasl.bootstrap.password=${env:PATH}");

        assertThat(config.getSecurity().getClientConfig().bootstrapUser().password())
                .isEqualTo("${env:PATH}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ssl.key.password=${dir:DIR:absent} | Invalid ssl.key.password: ${dir:DIR:absent} does not exist",
                "ssl.key.password=${file:DIR/absent:key} | Invalid ssl.key.password: ${file:DIR/absent:key} cannot be read",
                "ssl.key.password=${dir:DIR:binary} | Invalid ssl.key.password: ${dir:DIR:binary} cannot be read",
                "ssl.key.password=${s3cret:x} | Invalid ssl.key.password: a variable names a provider that is not in",
                "ssl.key.password=${s3cret} | Invalid ssl.key.password: a variable is malformed",
                "ssl.key.password=\"${dir:DIR:password}\" | Invalid ssl.key.password: a variable takes no quotes",
                "ssl.key.password=${dir:DIR:password} # key | a comment needs its own line",
                "listener.name.a.ssl.key.password=${env:RUNFLAT_ABSENT} | Invalid listener.name.a.ssl.key.password: ${env:",
                "log.retention.hours=${file:DIR/values:empty} | Invalid log.retention.hours: ${file:DIR/values:empty} is empty",
                "node.id=${dir:DIR:password} | Invalid node.id=${dir:DIR:password}: the substituted value is not shown",
                "node.id=${file:DIR/values:voter} | Invalid node.id=${file:DIR/values:voter}: a broker's ID must differ",
                "config.providers.env.param.allowlist.pattern=APP_.*;ssl.key.password=${env:PATH} | does not allow it",
                "config.providers.file.param.allowed.paths=DIR/password;node.id=${file:DIR/values:id} | does not allow it",
                "config.providers.file.param.allowed.paths=relative | Invalid config.providers.file.param.allowed.paths",
                "config.providers.file.param.allowed.path=DIR | Unknown setting config.providers.file.param.allowed.path",
                "config.providers.env.class=com.example.Provider | Invalid config.providers.env.class: expected one of",
                "config.providers=file,dir,env,other | Missing config.providers.other.class",
                "config.providers=\"file,dir,env\" | a value takes no quotes",
                "config.providers= | Unknown setting config.providers.file.class"
            })
    void rejectsWithTheSettingAndWithoutTheValue(String overrides, String expectedMessage) {
        assertThatThrownBy(() -> parseConfig(PROVIDERS + overrides))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage.replace("DIR", directory.toString()))
                .hasMessageNotContaining("s3cret");
    }

    private NodeConfig parseConfig(String overrides) {
        Map<String, String> entries = new LinkedHashMap<>();
        String minimal =
                "process.roles=broker;node.id=1;cluster.id=test;controller.quorum.voters=100@localhost:9093;log.dirs=/data;";
        for (String entry : (minimal + overrides.replace("DIR", directory.toString())).split(";", 0)) {
            String[] keyAndValue = entry.split("=", 2);
            entries.put(keyAndValue[0], keyAndValue[1]);
        }
        return NodeConfig.parseEntries(entries, new Machine(2, 8L << 30, 4_096), _ -> {});
    }
}
