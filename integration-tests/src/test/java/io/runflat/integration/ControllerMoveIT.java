package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.local.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedure of docs/operations/recover.md. */
class ControllerMoveIT {
    private static final int BROKER_ID = 1;

    @TempDir
    Path directory;

    @Test
    void everyControllerMovesToANewAddressWithoutRestartingAnotherNode() throws Exception {
        List<ExternalCommand> movedControllers = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 3))) {
            CheckedTopic earlierTopic = new CheckedTopic(cluster, "earlier");
            earlierTopic.appendValues(100, 0);
            long brokerPid = cluster.getPid(BROKER_ID);

            for (int controllerId : cluster.getControllerIds()) {
                Node node = cluster.getNode(controllerId);
                cluster.killNode(controllerId);
                cluster.wipeDisk(controllerId);
                replacePort(cluster, node.internalPort(), Ports.reservePorts(1));
                movedControllers.add(
                        new ExternalCommand(directory, ExternalCommand.LAUNCHER, "server", node.getConfigFile()));
                new OperatorCommands(directory, cluster).waitUntilHealthy();
            }

            new CheckedTopic(cluster, "later").appendValues(100, 0);
            earlierTopic.assertLogHasAcknowledgedValues();
            assertThat(cluster.getPid(BROKER_ID)).isEqualTo(brokerPid);
            try (Admin admin = new JavaClients(cluster.getBootstrapServers()).createAdmin()) {
                assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> hasNoVoterLag(admin)))
                        .isTrue();
            }
        } finally {
            movedControllers.forEach(ExternalCommand::close);
        }
    }

    private static void replacePort(LocalCluster cluster, int oldPort, int newPort) throws IOException {
        for (int controllerId : cluster.getControllerIds()) {
            Path file = cluster.getNode(controllerId).getConfigFile();
            LocalFiles.replaceFile(file, Files.readString(file).replaceAll(":" + oldPort + "\\b", ":" + newPort));
        }
    }

    private static boolean hasNoVoterLag(Admin admin) {
        QuorumInfo quorum = admin.describeMetadataQuorum()
                .quorumInfo()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        List<Long> endOffsets = quorum.voters().stream()
                .map(QuorumInfo.ReplicaState::logEndOffset)
                .distinct()
                .toList();
        return endOffsets.size() == 1 && endOffsets.getFirst() >= quorum.highWatermark();
    }
}
