package io.runflat.controller;

import static io.runflat.controller.TestCluster.FIRST_CONTROLLER;
import static io.runflat.controller.TestCluster.SECOND_CONTROLLER;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.AlterCredentialsRequest;
import io.runflat.control.protocol.AlterQuotasRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateAclsRequest;
import io.runflat.control.protocol.DeleteAclsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclFilter;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ResourcePattern;
import io.runflat.metadata.security.ResourceType;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import io.runflat.metadata.security.SecurityImage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SecurityControlTest {
    private static final ScramCredential.Key USER = new ScramCredential.Key("alice", ScramMechanism.SHA_256);
    private static final ScramCredential CREDENTIAL =
            new ScramCredential(4096, new byte[] {1}, new byte[] {2}, new byte[] {3});
    private static final QuotaKey QUOTA = new QuotaKey(
            new QuotaKey.Selector(QuotaKey.Match.EXACT, "alice"),
            new QuotaKey.Selector(QuotaKey.Match.OMITTED, ""),
            QuotaKey.Type.PRODUCER_BYTE_RATE);

    private final TestCluster cluster = new TestCluster(1);

    @Test
    void securityMetadataSurvivesASnapshot() {
        cluster.log.getMember(SECOND_CONTROLLER).isolate();
        cluster.send(new CreateAclsRequest(List.of(createAcl("kept"), createAcl("deleted"))));
        AclFilter filter = new AclFilter(null, "deleted", AclFilter.PatternType.ANY, null, null, null, null);
        assertThat(cluster.send(new DeleteAclsRequest(List.of(filter)))
                        .results()
                        .getFirst()
                        .deletedAcls())
                .containsExactly(createAcl("deleted"));
        long creationVersion = cluster.getImage().version() + 1;
        cluster.send(new AlterCredentialsRequest(List.of(List.of(new MetadataRecord.Credential(USER, CREDENTIAL)))));
        cluster.send(new AlterQuotasRequest(List.of(List.of(new MetadataRecord.Quota(QUOTA, 1_000L))), false));

        cluster.log.getMember(SECOND_CONTROLLER).installSnapshotOf(cluster.log.getMember(FIRST_CONTROLLER));
        cluster.electController(SECOND_CONTROLLER);
        cluster.scheduler.runForMs(1_000);

        SecurityImage restored =
                cluster.getController(SECOND_CONTROLLER).getImage().security();
        assertThat(restored.acls().getAcls()).containsExactly(createAcl("kept"));
        assertThat(restored.credentials().get(USER))
                .usingRecursiveComparison()
                .isEqualTo(CREDENTIAL.withCreationVersion(creationVersion));
        assertThat(restored.quotas()).isEqualTo(Map.of(QUOTA, 1_000L));
    }

    @Test
    void otherChangesKeepTheInstancesThatCachesDependOn() {
        cluster.send(new CreateAclsRequest(List.of(createAcl("kept"))));
        SecurityImage before = cluster.getImage().security();
        cluster.createPartition("events", 1);
        assertThat(cluster.getImage().security().acls()).isSameAs(before.acls());
        assertThat(cluster.getImage().security().quotas()).isSameAs(before.quotas());
    }

    @Test
    void rejectionsAndValidationChangeNothing() {
        List<MetadataRecord.Credential> changes = List.of(
                new MetadataRecord.Credential(USER, CREDENTIAL),
                new MetadataRecord.Credential(new ScramCredential.Key("alice", ScramMechanism.SHA_512), null));
        assertThat(cluster.sendExpectingNoChange(new AlterCredentialsRequest(List.of(changes)))
                        .outcomes())
                .extracting(Outcome::error)
                .containsExactly(ControllerError.RESOURCE_NOT_FOUND);
        assertThat(cluster.sendExpectingNoChange(new CreateAclsRequest(List.of(createAcl("x".repeat(256)))))
                        .outcomes())
                .extracting(Outcome::error)
                .containsExactly(ControllerError.INVALID_REQUEST);
        assertThat(cluster.sendExpectingNoChange(
                                new AlterQuotasRequest(List.of(List.of(new MetadataRecord.Quota(QUOTA, 1L))), true))
                        .outcomes())
                .containsExactly(Outcome.SUCCESS);
    }

    @Test
    void credentialGetsARevisionAboveThoseOfEarlierRequests() {
        var first = new MetadataRecord.Credential(USER, CREDENTIAL);
        var second =
                new MetadataRecord.Credential(new ScramCredential.Key("alice", ScramMechanism.SHA_512), CREDENTIAL);

        assertThat(alterCredentials(first, second)).containsExactly(0L, 0L);
        assertThat(alterCredentials(second)).containsExactly(0L, 1L);
        assertThat(alterCredentials(first)).containsExactly(2L, 1L);
        assertThat(alterCredentials(first, second)).containsExactly(3L, 3L);
    }

    @Test
    void onlyADeletionChangesTheCreationVersionOfACredential() {
        var upsertion = new MetadataRecord.Credential(USER, CREDENTIAL);
        alterCredentials(upsertion);
        long firstVersion = getCreationVersion();

        alterCredentials(upsertion);
        assertThat(getCreationVersion()).isEqualTo(firstVersion);

        alterCredentials(new MetadataRecord.Credential(USER, null));
        alterCredentials(upsertion);
        assertThat(getCreationVersion()).isGreaterThan(firstVersion);
    }

    private long getCreationVersion() {
        return cluster.getImage().security().credentials().get(USER).creationVersion();
    }

    /** Returns the revisions of all credentials. */
    private List<Long> alterCredentials(MetadataRecord.Credential... changes) {
        cluster.send(new AlterCredentialsRequest(List.of(List.of(changes))));
        return cluster.getImage().security().credentials().values().stream()
                .map(ScramCredential::getRevision)
                .toList();
    }

    private static Acl createAcl(String topicName) {
        return new Acl(
                new ResourcePattern(ResourceType.TOPIC, topicName, false), "User:alice", "*", AclOperation.READ, true);
    }
}
