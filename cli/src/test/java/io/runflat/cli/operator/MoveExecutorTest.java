package io.runflat.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MoveExecutorTest {
    @Test
    void fencedDestinationDoesNotCountAgainstTheMoveLimit() {
        assertFourthBrokerIsNoReceiver(true, DirectoryHealth.HEALTHY);
    }

    @Test
    void failedOrFullDestinationDoesNotCountAgainstTheMoveLimit() {
        assertFourthBrokerIsNoReceiver(false, DirectoryHealth.FAILED);
        assertFourthBrokerIsNoReceiver(false, DirectoryHealth.FULL);
    }

    private static void assertFourthBrokerIsNoReceiver(boolean isFenced, DirectoryHealth health) {
        TreeMap<Integer, BrokerInfo> brokers = new TreeMap<>();
        for (int id = 1; id <= 4; id++) {
            var directory =
                    new BrokerInfo.Directory(new DirectoryId(id), id == 4 ? health : DirectoryHealth.HEALTHY, 0, null);
            brokers.put(
                    id,
                    new BrokerInfo(
                            id,
                            1,
                            null,
                            Map.of(),
                            new Endpoint("broker", id),
                            1,
                            List.of(directory),
                            id == 4 && isFenced,
                            false));
        }
        ClusterImage image = new ClusterImage(1, 1, brokers, new TreeMap<>(), new TreeMap<>());
        PartitionInfo partition = new PartitionInfo(
                List.of(1, 2, 3, 4),
                Collections.nCopies(4, DirectoryId.NONE),
                List.of(3, 4),
                List.of(1, 2),
                1,
                0,
                0,
                2,
                2,
                PartitionInfo.NO_BROKER,
                false,
                -1,
                List.of(3, 4));

        assertThat(MoveExecutor.listReceivers(image, partition)).containsExactly(3);
    }
}
