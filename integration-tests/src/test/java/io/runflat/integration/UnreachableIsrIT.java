package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.errors.ResourceNotFoundException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** To the controller, a paused ISR cannot be told from one that is cut off and still serves its clients. */
@Timeout(300)
class UnreachableIsrIT {
    private static final String TOPIC = "events";
    private static final List<UserScramCredentialDeletion> REVOCATION =
            List.of(new UserScramCredentialDeletion("alice", ScramMechanism.SCRAM_SHA_256));

    @Test
    void noDeletionIsReportedUntilTheIsrHasAppliedIt(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1))) {
            List<Integer> isr = cluster.getBrokerIds().subList(0, 2);
            JavaClients clients = new JavaClients(
                    cluster.getNode(cluster.getBrokerIds().getLast()).getAddress());
            clients.createTopic(new NewTopic(TOPIC, Map.of(0, isr)));
            try (Admin admin = clients.createAdmin()) {
                admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                                "alice", new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096), "password")))
                        .all()
                        .get();
            }
            isr.forEach(cluster::pauseNode);
            assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> countOfflineReplicas(clients) == isr.size()))
                    .isTrue();

            try (Admin admin = clients.createAdmin()) {
                for (int attempt = 0; attempt < 2; attempt++) {
                    assertThatThrownBy(() -> revokeCredential(admin))
                            .hasCauseInstanceOf(TimeoutException.class)
                            .hasMessageContaining(isr + " are unreachable");
                }
                for (int attempt = 0; attempt < 2; attempt++) {
                    assertThatThrownBy(() ->
                                    admin.deleteTopics(List.of(TOPIC)).all().get())
                            .hasCauseInstanceOf(TimeoutException.class)
                            .hasMessageContaining(isr + " are unreachable");
                    assertThat(admin.listTopics().names().get()).contains(TOPIC);
                }

                isr.forEach(cluster::resumeNode);

                assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> !isListed(admin)))
                        .isTrue();
                assertThatThrownBy(() -> revokeCredential(admin)).hasCauseInstanceOf(ResourceNotFoundException.class);
            }
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    private static void revokeCredential(Admin admin) throws Exception {
        admin.alterUserScramCredentials(List.copyOf(REVOCATION)).all().get();
    }

    private static boolean isListed(Admin admin) {
        return admin.listTopics()
                .names()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .contains(TOPIC);
    }

    /** Uses a new client, which knows only the running broker. */
    private static int countOfflineReplicas(JavaClients clients) {
        try (var producer = clients.createProducer(Map.of())) {
            return producer.partitionsFor(TOPIC).getFirst().offlineReplicas().length;
        }
    }
}
