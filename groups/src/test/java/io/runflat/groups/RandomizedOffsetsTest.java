package io.runflat.groups;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static io.runflat.groups.GroupCluster.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.replication.PartitionError;
import io.runflat.storage.ReadStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Commits increasing offsets through elections, isolated replicas, pending reads and failed appends. A fetch from any
 * broker must return at least what was acknowledged or fetched before it started.
 */
class RandomizedOffsetsTest {
    private final Map<PartitionId, Long> observedOffsets = new HashMap<>();
    private GroupCluster cluster;
    private RandomGenerator random;
    private int pendingCount;
    private int fetchCount;

    static LongStream createSeeds() {
        return LongStream.range(0, 50);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("createSeeds")
    void neverReturnsOutdatedOffset(long seed) {
        cluster = new GroupCluster(seed);
        random = cluster.scheduler.createRandom();
        for (int step = 1; step <= 3_000; step++) {
            int choice = random.nextInt(100);
            if (choice < 55) {
                commitOffset(new PartitionId(ORDERS, random.nextInt(1 + random.nextInt(40))), step);
            } else if (choice < 90) {
                fetchOffsets(random.nextInt(3));
            } else {
                injectFault();
            }
            cluster.runForMs(1 + random.nextInt(2));
        }
        cluster.log.appendError = PartitionError.NONE;
        cluster.log.resumeCommits();
        cluster.log.replicas.forEach(replica -> replica.frozen = false);
        cluster.moveCoordinator(cluster.addBroker());
        cluster.runForMs(10_000);

        verifyOffsets(Map.copyOf(observedOffsets), cluster.fetchFromBroker(3));
        assertThat(pendingCount).isZero();
        assertThat(fetchCount).isGreaterThan(10);
        assertThat(cluster.log.startOffset).isPositive();
    }

    private void commitOffset(PartitionId partitionId, long offset) {
        pendingCount++;
        cluster.getLeader()
                .commitOffsets(
                        GroupCluster.createCommit(MemberIdentity.NONE, -1, partitionId, offset),
                        cluster.createOrigin(),
                        errors -> {
                            pendingCount--;
                            if (errors.error() == CoordinatorError.NONE) {
                                observedOffsets.merge(partitionId, offset, Math::max);
                            }
                        });
    }

    private void fetchOffsets(int brokerId) {
        Map<PartitionId, Long> minimums = Map.copyOf(observedOffsets);
        pendingCount++;
        cluster.getBroker(brokerId).fetchOffsets(GROUP_ID, result -> {
            pendingCount--;
            if (result.error() == CoordinatorError.NONE) {
                fetchCount++;
                verifyOffsets(minimums, result);
            }
        });
    }

    private void verifyOffsets(Map<PartitionId, Long> minimums, GroupOffsets result) {
        minimums.forEach((partitionId, minimum) -> {
            assertThat(result.offsets()).containsKey(partitionId);
            assertThat(result.offsets().get(partitionId).offset()).isGreaterThanOrEqualTo(minimum);
        });
        result.offsets()
                .forEach((partitionId, offset) -> observedOffsets.merge(partitionId, offset.offset(), Math::max));
    }

    private void injectFault() {
        FakeLog log = cluster.log;
        int brokerId = random.nextInt(3);
        FakeReplica replica = log.replicas.get(brokerId);
        switch (random.nextInt(9)) {
            case 0 -> {
                replica.frozen = false;
                log.electLeader(brokerId, random.nextInt(4));
            }
            case 1 -> {
                replica.frozen = true;
                if (brokerId == log.getInfo().leader()) {
                    log.replicas.get((brokerId + 1) % 3).frozen = false;
                    log.electLeader((brokerId + 1) % 3, random.nextInt(4));
                }
            }
            case 2 -> replica.readStatus = ReadStatus.PENDING;
            case 3 -> log.suspendCommits();
            case 4 -> log.completeAppends(PartitionError.REQUEST_TIMED_OUT);
            case 5 -> log.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
            default -> {
                log.appendError = PartitionError.NONE;
                log.replicas.forEach(other -> other.readStatus = ReadStatus.OK);
                log.resumeCommits();
            }
        }
    }
}
