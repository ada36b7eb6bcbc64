package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Lost and old controller disks. A restarted broker shows what the controllers hold, since it loads their metadata. */
@Timeout(300)
class ControllerRecoveryIT {
    private static final int BROKER_ID = 1;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void emptyAndOldDisksCatchUpAndFormTheQuorumWithoutTheThirdController() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 3))) {
            cluster.killNode(1002);
            cluster.saveDisk(1002);
            cluster.startNode(1002);
            CheckedTopic earlierTopic = new CheckedTopic(cluster, "earlier");
            earlierTopic.appendValues(100, 0);

            cluster.killNode(1001);
            cluster.wipeDisk(1001);
            cluster.startNode(1001);
            cluster.killNode(1002);
            cluster.restoreDisk(1002);
            cluster.startNode(1002);

            cluster.killNodes(List.of(1001, 1003));
            cluster.startNode(1001);
            CheckedTopic laterTopic = new CheckedTopic(cluster, "later");
            laterTopic.appendValues(100, 0);
            cluster.killNode(BROKER_ID);
            cluster.startNode(BROKER_ID);
            earlierTopic.assertLogHasAcknowledgedValues();
            laterTopic.assertLogHasAcknowledgedValues();
        }
    }

    @Test
    void realDisksReturnOneAtATimeToControllersOfAnotherFormation() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 3))) {
            List<Integer> controllerIds = cluster.getControllerIds();
            CheckedTopic topic = new CheckedTopic(cluster, "retained");
            topic.appendValues(100, 0);
            cluster.killAllNodes();
            controllerIds.forEach(cluster::saveDisk);
            controllerIds.forEach(cluster::wipeDisk);
            // Each start raises the term of the other formation.
            for (int count = 0; count < 3; count++) {
                cluster.killNodes(controllerIds);
                cluster.startNodes(controllerIds);
            }

            for (int controllerId : controllerIds) {
                cluster.killNode(controllerId);
                cluster.restoreDisk(controllerId);
                cluster.launchNode(controllerId);
                if (controllerId != controllerIds.getLast()) {
                    waitForLogMessage(cluster, controllerId, "the logs have different histories");
                }
            }

            cluster.startNode(BROKER_ID);
            topic.assertLogHasAcknowledgedValues();
        }
    }

    @Test
    void newerDiskIsNotOverwrittenByControllersThatContinuedFromOldDisks() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 3))) {
            List<Integer> controllerIds = cluster.getControllerIds();
            cluster.killNodes(controllerIds);
            controllerIds.forEach(cluster::saveDisk);
            cluster.startNodes(controllerIds);
            CheckedTopic topic = new CheckedTopic(cluster, "newer");
            topic.appendValues(100, 0);
            new CheckedTopic(cluster, "last");
            new OperatorCommands(directory, cluster).waitUntilHealthy();
            cluster.killAllNodes();
            Path dataDirectory = cluster.getNode(1001).getDataDirectory();
            LocalFiles.copyTree(dataDirectory, directory.resolve("newer"));
            controllerIds.forEach(cluster::restoreDisk);
            for (int count = 0; count < 3; count++) {
                cluster.killNodes(controllerIds);
                cluster.startNodes(controllerIds);
            }

            cluster.killNode(1001);
            LocalFiles.copyTree(directory.resolve("newer"), dataDirectory);
            cluster.launchNode(1001);
            waitForLogMessage(cluster, 1001, "the logs have different histories");

            cluster.killNodes(List.of(1002, 1003));
            List.of(1002, 1003).forEach(cluster::wipeDisk);
            cluster.startAllNodes();
            topic.assertLogHasAcknowledgedValues();
        }
    }

    private static void waitForLogMessage(LocalCluster cluster, int nodeId, String text) {
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT, () -> cluster.readLog(nodeId).contains(text)))
                .as("node %s logs: %s", nodeId, text)
                .isTrue();
    }

    @Test
    void wipingAllControllersDeletesNoBrokerData() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 3))) {
            List<Integer> controllerIds = cluster.getControllerIds();
            CheckedTopic topic = new CheckedTopic(cluster, "retained");
            topic.appendValues(100, 0);
            cluster.killNodes(controllerIds);
            controllerIds.forEach(cluster::saveDisk);
            controllerIds.forEach(cluster::wipeDisk);
            cluster.startNodes(controllerIds);
            topic.assertLogHasAcknowledgedValues();

            cluster.killNode(BROKER_ID);
            Path dataDirectory = cluster.getNode(BROKER_ID).getDataDirectory();
            List<Path> files = LocalFiles.listTree(dataDirectory);
            cluster.launchNode(BROKER_ID);
            Waits.waitUntil(
                    JavaClients.TIMEOUT, () -> cluster.findExitCode(BROKER_ID).isPresent());
            assertThat(cluster.findExitCode(BROKER_ID)).contains(1);
            assertThat(cluster.readLog(BROKER_ID)).contains("it has formation ID");
            assertThat(LocalFiles.listTree(dataDirectory)).containsAll(files);

            cluster.killNodes(controllerIds);
            controllerIds.forEach(cluster::restoreDisk);
            cluster.startAllNodes();
            topic.assertLogHasAcknowledgedValues();
        }
    }
}
