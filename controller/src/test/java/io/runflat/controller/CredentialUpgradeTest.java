package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.control.protocol.AlterCredentialsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import io.runflat.metadata.security.SecurityImage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two controllers start with different states at one metadata version, as if one had loaded a snapshot of 0.2.0. */
class CredentialUpgradeTest {
    private static final ScramCredential.Key KEY = new ScramCredential.Key("admin", ScramMechanism.SHA_256);
    private static final MetadataRecord DELETION = new MetadataRecord.Credential(KEY, null);

    @Test
    void versionChangeRestoresADeletedUserOnAStandby() {
        SecurityImage image = assertAgreementAfterUpgrade(List.of(DELETION), List.of());

        assertThat(image.deletedUsers()).containsExactly("admin");
    }

    @Test
    void versionChangeKeepsARecreatedCredentialAndRestoresItsRevisionOnAStandby() {
        ScramCredential unversioned = new ScramCredential(4096, new byte[] {1}, new byte[32], new byte[32]);
        ScramCredential versioned = unversioned.withRevisionAfter(unversioned).withCreationVersion(1L);

        SecurityImage image = assertAgreementAfterUpgrade(
                List.of(DELETION, new MetadataRecord.Credential(KEY, versioned)),
                List.of(new MetadataRecord.Credential(KEY, unversioned)));

        assertThat(image.credentials().get(KEY)).usingRecursiveComparison().isEqualTo(versioned);
    }

    /** No broker then accepts the bootstrap password without {@code sasl.bootstrap.enable=true}. */
    @Test
    void clusterFormedBeforeVersion4MayLackADeletedUserThatOnlyAStandbyHas() {
        List<SecurityImage> images = upgradeCluster(List.of(), List.of(DELETION));

        assertThat(images).allMatch(SecurityImage::mayLackDeletedUsers);
        assertThat(new TestCluster(1).getImage().security().mayLackDeletedUsers())
                .isFalse();
    }

    @Test
    void bootstrapUserStaysDeletedAfterTenThousandOtherDeletions() {
        TestCluster cluster = new TestCluster(
                1, new SubstituteConfig(true, 0, 60_000), _ -> null, created -> created.bootstrapUser = "admin");
        ScramCredential credential = new ScramCredential(4096, new byte[] {1}, new byte[32], new byte[32]);
        for (int index = 0; index <= 100; index++) {
            int firstUserIndex = 100 * index;
            List<ScramCredential.Key> keys = index == 0
                    ? List.of(KEY)
                    : IntStream.range(firstUserIndex, firstUserIndex + 100)
                            .mapToObj(userIndex -> new ScramCredential.Key("user-" + userIndex, ScramMechanism.SHA_256))
                            .toList();
            setCredentials(cluster, keys, credential);
            setCredentials(cluster, keys, null);
            if (index == 0) {
                cluster.crashBroker(1);
            }
        }

        CommittedMetadata metadata = new CommittedMetadata();
        cluster.log.committed.forEach(
                entry -> metadata.applyEntry(new Position(entry.term(), metadata.getVersion()), entry.bytes()));
        metadata.loadSnapshot(metadata.getPosition(), metadata.createSnapshot());
        assertThat(metadata.getState().getSecurity().isBootstrapUser("admin")).isTrue();
        assertThat(metadata.createImage().security().deletedUsers())
                .hasSize(10_000)
                .contains("admin")
                .doesNotContain("user-100");
    }

    private static void setCredentials(
            TestCluster cluster, List<ScramCredential.Key> keys, ScramCredential credential) {
        var request = new AlterCredentialsRequest(keys.stream()
                .map(key -> List.of(new MetadataRecord.Credential(key, credential)))
                .toList());
        assertThat(cluster.send(request).outcomes()).allMatch(Outcome::isSuccess);
    }

    /** Returns the image on which the active controller, the standby and the broker agree. */
    private static SecurityImage assertAgreementAfterUpgrade(
            List<MetadataRecord> activeRecords, List<MetadataRecord> standbyRecords) {
        List<SecurityImage> images = upgradeCluster(activeRecords, standbyRecords);
        SecurityImage expected = images.getFirst();
        for (SecurityImage actual : images) {
            assertThat(actual.deletedUsers()).isEqualTo(expected.deletedUsers());
            assertThat(actual.credentials()).usingRecursiveComparison().isEqualTo(expected.credentials());
        }
        return expected;
    }

    /** Returns the images of the active controller, the standby and the broker. */
    private static List<SecurityImage> upgradeCluster(
            List<MetadataRecord> activeRecords, List<MetadataRecord> standbyRecords) {
        TestCluster cluster = new TestCluster(1, new SubstituteConfig(true, 0, 60_000), _ -> null, created -> {
            created.log.committed.add(new TestLog.Entry(0, encodeFirstEntry(activeRecords)));
            created.oldEndpoints.add(TestCluster.VOTERS.get(TestCluster.SECOND_CONTROLLER));
        });
        cluster.oldEndpoints.clear();
        cluster.waitUntil(
                () -> cluster.getBroker(1).lifecycle.getImage().clusterVersion() == ClusterVersion.LATEST, 7_000);

        CommittedMetadata standby = new CommittedMetadata();
        for (int index = 0; index < cluster.log.committed.size(); index++) {
            TestLog.Entry entry = cluster.log.committed.get(index);
            standby.applyEntry(
                    new Position(entry.term(), index + 1),
                    index == 0 ? encodeFirstEntry(standbyRecords) : entry.bytes());
        }
        return List.of(
                cluster.getImage().security(),
                standby.createImage().security(),
                cluster.getBroker(1).lifecycle.getImage().security());
    }

    private static byte[] encodeFirstEntry(List<MetadataRecord> credentialRecords) {
        List<MetadataRecord> records = new ArrayList<>(credentialRecords);
        records.addFirst(new MetadataRecord.Formation(7, TestCluster.CLUSTER_ID));
        return CommittedMetadata.encodeEntry(ClusterVersion.INITIAL, 0, 1, records);
    }
}
