package io.runflat.integration;

import io.runflat.local.LocalFiles;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * An archive of the data directories of one controller and one broker that were killed. It has every kind of file: a
 * metadata snapshot and log, a checkpoint, segments, indexes, and records that only the WAL holds. Version 1 also has a
 * shared WAL file, and version 2 compressed segments and frames. Later versions add a {@link Version4Fixture} and its
 * object store.
 */
final class StoredFormatFixture {
    static final String SMALL_TOPIC = "small-batches";
    static final String LARGE_TOPIC = "large-batches";
    static final String GROUP_ID = "billing";
    static final String USER_NAME = "alice";
    static final int SMALL_START_OFFSET = 10;
    static final int COMMITTED_OFFSET = 100;
    static final List<String> SMALL_VALUES = createValues(4_000, 1_000);
    static final List<String> LARGE_VALUES = createValues(600, 100_000);
    static final ConfigResource SMALL_TOPIC_RESOURCE = new ConfigResource(ConfigResource.Type.TOPIC, SMALL_TOPIC);
    static final AclBinding ACL = new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, SMALL_TOPIC, PatternType.LITERAL),
            new AccessControlEntry("User:" + USER_NAME, "*", AclOperation.READ, AclPermissionType.ALLOW));

    /** The last of enough values of {@code max.message.bytes} to cause a metadata snapshot. */
    static final int MAX_MESSAGE_BYTES = 2_004_200;

    private static final String STORE_DIRECTORY_NAME = "objects";
    private static final int FIRST_MAX_MESSAGE_BYTES = 2_000_000;
    private static final int CHECKPOINTED_VALUE_COUNT = 3_900;

    private StoredFormatFixture() {}

    /** Nothing in the archive expires by time. */
    static ClusterOptions createOptions(Path directory, int version) {
        ClusterOptions options = TestCluster.createOptions(directory, 1, 1)
                .setProperty("cluster.id", "stored-format")
                .setProperty(Node::isBroker, "log.retention.ms", "-1")
                .setProperty(Node::isBroker, "offsets.retention.minutes", Integer.toString(Integer.MAX_VALUE))
                .setProperty(Node::isBroker, "offsets.topic.num.partitions", "1")
                .setProperty(Node::isBroker, "offsets.snapshot.min.bytes", "1024")
                .setProperty(
                        Node::isBroker,
                        "authorizer.class.name",
                        "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
                .setProperty(Node::isBroker, "super.users", "User:ANONYMOUS");
        return version < Version4Fixture.VERSION ? options : Version4Fixture.addSettings(options);
    }

    static void extractArchive(Path archive, LocalCluster cluster) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            for (Node node : cluster.getNodes()) {
                copyFiles(zip.getPath("/", node.getName()), node.getDataDirectory());
            }
            if (Files.exists(zip.getPath("/", STORE_DIRECTORY_NAME))) {
                copyFiles(
                        zip.getPath("/", STORE_DIRECTORY_NAME),
                        cluster.getDirectory().resolve(STORE_DIRECTORY_NAME));
            }
        }
    }

    static void writeArchive(Path archive, LocalCluster cluster) throws Exception {
        Files.createDirectories(cluster.getDirectory().resolve(STORE_DIRECTORY_NAME));
        cluster.startAllNodes();
        JavaClients clients = new JavaClients(cluster.getBootstrapServers());
        Version4Fixture.writeCheckpointedData(clients);
        clients.createTopic(new NewTopic(SMALL_TOPIC, 1, (short) 1));
        clients.createTopic(new NewTopic(LARGE_TOPIC, 1, (short) 1));
        clients.produceValues(LARGE_TOPIC, LARGE_VALUES, Map.of());
        clients.produceValues(SMALL_TOPIC, SMALL_VALUES.subList(0, CHECKPOINTED_VALUE_COUNT), Map.of());
        try (Admin admin = clients.createAdmin()) {
            writeMetadataAndOffsets(admin);
        }
        cluster.restartNode(cluster.getBrokerIds().getFirst());
        clients.produceValues(
                SMALL_TOPIC,
                SMALL_VALUES.subList(CHECKPOINTED_VALUE_COUNT, SMALL_VALUES.size()),
                Map.of("compression.type", "zstd"));
        Version4Fixture.writeReplayedData(clients);
        cluster.killAllNodes();
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            for (Node node : cluster.getNodes()) {
                copyFiles(node.getDataDirectory(), zip.getPath("/", node.getName()));
            }
            copyFiles(cluster.getDirectory().resolve(STORE_DIRECTORY_NAME), zip.getPath("/", STORE_DIRECTORY_NAME));
        }
    }

    private static void writeMetadataAndOffsets(Admin admin) throws Exception {
        TopicPartition partition = new TopicPartition(SMALL_TOPIC, 0);
        admin.createAcls(List.of(ACL)).all().get();
        ScramCredentialInfo credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
        admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(USER_NAME, credential, "password")))
                .all()
                .get();
        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(SMALL_START_OFFSET)))
                .all()
                .get();
        for (int offset = SMALL_START_OFFSET; offset <= COMMITTED_OFFSET; offset++) {
            admin.alterConsumerGroupOffsets(GROUP_ID, Map.of(partition, new OffsetAndMetadata(offset)))
                    .all()
                    .get();
        }
        for (int byteCount = FIRST_MAX_MESSAGE_BYTES; byteCount <= MAX_MESSAGE_BYTES; byteCount++) {
            ConfigEntry entry = new ConfigEntry("max.message.bytes", Integer.toString(byteCount));
            admin.incrementalAlterConfigs(
                            Map.of(SMALL_TOPIC_RESOURCE, List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
        }
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        for (Path file : LocalFiles.listTree(source)) {
            Path copy = target.resolve(source.relativize(file).toString());
            if (Files.isRegularFile(file)) {
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
    }

    private static List<String> createValues(int valueCount, int paddingLength) {
        return IntStream.range(0, valueCount)
                .mapToObj(index -> index + "-".repeat(paddingLength))
                .toList();
    }
}
