import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;

/**
 * Moves random partitions with three replicas until END_AT (Unix time), and cancels some moves. Exits with 3 unless all
 * moves finish within 120 s after that. Arguments: BOOTSTRAP_SERVERS END_AT.
 */
public final class ReassignPartitions {
    private static final int REPLICA_COUNT = 3;
    private static final int MOVES_PER_TOPIC = 2;
    private static final long INTERVAL_MS = 20_000;
    private static final long COMPLETION_TIMEOUT_S = 120;

    public static void main(String[] arguments) throws InterruptedException, ExecutionException {
        List<Integer> brokerIds = new ArrayList<>();
        for (int id = 1; id <= arguments[0].split(",").length; id++) {
            brokerIds.add(id);
        }
        Instant endTime = Instant.ofEpochSecond(Long.parseLong(arguments[1]));
        Random random = new Random(1);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0], "request.timeout.ms", "3000"))) {
            while (Instant.now().plusMillis(INTERVAL_MS).isBefore(endTime)) {
                Thread.sleep(INTERVAL_MS);
                try {
                    moveRandomPartitions(admin, brokerIds, random);
                } catch (ExecutionException e) {
                    System.out.println(Instant.now() + " failed: " + e.getCause());
                }
            }
            while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) {
                if (Instant.now().isAfter(endTime.plusSeconds(COMPLETION_TIMEOUT_S))) {
                    System.out.println("unfinished: "
                            + admin.listPartitionReassignments().reassignments().get());
                    System.exit(3);
                }
                Thread.sleep(1000);
            }
        }
    }

    private static void moveRandomPartitions(Admin admin, List<Integer> brokerIds, Random random)
            throws InterruptedException, ExecutionException {
        var names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
        names.removeIf(name -> name.contains("churn"));
        Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
        for (var topic : admin.describeTopics(names).allTopicNames().get().values()) {
            int partitionCount = topic.partitions().size();
            for (int index = 0; index < MOVES_PER_TOPIC && !topic.name().equals("quorum"); index++) {
                Collections.shuffle(brokerIds, random);
                moves.put(
                        new TopicPartition(topic.name(), random.nextInt(partitionCount)),
                        Optional.of(new NewPartitionReassignment(List.copyOf(brokerIds.subList(0, REPLICA_COUNT)))));
            }
        }
        submitMoves(admin, moves, "started");
        Thread.sleep(random.nextInt(300));
        moves.keySet().removeIf(partition -> random.nextInt(4) > 0);
        moves.replaceAll((partition, move) -> Optional.empty());
        submitMoves(admin, moves, "cancelled");
    }

    private static void submitMoves(
            Admin admin, Map<TopicPartition, Optional<NewPartitionReassignment>> moves, String outcome)
            throws InterruptedException {
        for (var result : admin.alterPartitionReassignments(moves).values().entrySet()) {
            var target = moves.get(result.getKey()).map(NewPartitionReassignment::targetReplicas);
            try {
                result.getValue().get();
                System.out.println(Instant.now() + " " + outcome + " " + result.getKey() + " " + target);
            } catch (ExecutionException e) {
                System.out.println(Instant.now() + " refused " + result.getKey() + ": " + e.getCause());
            }
        }
    }
}
