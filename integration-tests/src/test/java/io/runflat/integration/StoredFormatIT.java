package io.runflat.integration;

import static io.runflat.integration.StoredFormatFixture.ACL;
import static io.runflat.integration.StoredFormatFixture.COMMITTED_OFFSET;
import static io.runflat.integration.StoredFormatFixture.GROUP_ID;
import static io.runflat.integration.StoredFormatFixture.LARGE_TOPIC;
import static io.runflat.integration.StoredFormatFixture.LARGE_VALUES;
import static io.runflat.integration.StoredFormatFixture.MAX_MESSAGE_BYTES;
import static io.runflat.integration.StoredFormatFixture.SMALL_START_OFFSET;
import static io.runflat.integration.StoredFormatFixture.SMALL_TOPIC;
import static io.runflat.integration.StoredFormatFixture.SMALL_TOPIC_RESOURCE;
import static io.runflat.integration.StoredFormatFixture.SMALL_VALUES;
import static io.runflat.integration.StoredFormatFixture.USER_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The data of every released format version opens whole. An archive never changes; a new version adds one. */
@Timeout(300)
class StoredFormatIT {
    private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/stored-formats");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"version-1.zip", "version-2.zip", "version-3.zip"})
    void opensReleasedDataDirectories(String archiveName) throws Exception {
        try (LocalCluster cluster = LocalCluster.openCluster(StoredFormatFixture.createOptions(directory))) {
            StoredFormatFixture.extractArchive(ARCHIVE_DIRECTORY.resolve(archiveName), cluster);
            cluster.startAllNodes();
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            assertMetadataIsComplete(clients);
            assertGroupReads(clients, LARGE_TOPIC, "new-group", LARGE_VALUES, 0);
            assertGroupReads(clients, SMALL_TOPIC, "new-group", SMALL_VALUES, SMALL_START_OFFSET);
            assertGroupReads(clients, SMALL_TOPIC, GROUP_ID, SMALL_VALUES, COMMITTED_OFFSET);

            clients.produceValues(SMALL_TOPIC, List.of("new"), Map.of());
            assertGroupReads(clients, SMALL_TOPIC, GROUP_ID, List.of("new"), 0);
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "runflat.new.archive", matches = ".+")
    void writesArchiveOfCurrentFormat() throws Exception {
        Path archive = ARCHIVE_DIRECTORY.resolve(System.getProperty("runflat.new.archive"));
        assertThat(archive).doesNotExist();
        try (LocalCluster cluster = LocalCluster.openCluster(StoredFormatFixture.createOptions(directory))) {
            StoredFormatFixture.writeArchive(archive, cluster);
        }
    }

    private static void assertMetadataIsComplete(JavaClients clients) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            assertThat(admin.listTopics().names().get()).containsExactlyInAnyOrder(SMALL_TOPIC, LARGE_TOPIC);
            assertThat(admin.describeAcls(AclBindingFilter.ANY).values().get()).containsExactly(ACL);
            assertThat(admin.describeUserScramCredentials().users().get()).containsExactly(USER_NAME);
            Config config = admin.describeConfigs(List.of(SMALL_TOPIC_RESOURCE))
                    .all()
                    .get()
                    .get(SMALL_TOPIC_RESOURCE);
            assertThat(config.get("max.message.bytes").value()).isEqualTo(Integer.toString(MAX_MESSAGE_BYTES));
        }
    }

    private static void assertGroupReads(
            JavaClients clients, String topic, String groupId, List<String> values, int firstIndex) {
        List<String> expected = values.subList(firstIndex, values.size());
        assertThat(clients.consumeValues(topic, groupId, expected.size()))
                .withFailMessage("%s has other values than expected from index %d", topic, firstIndex)
                .isEqualTo(expected);
    }
}
