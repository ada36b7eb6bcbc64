import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.Uuid;

/**
 * Adds and removes controllers while topics are created, and kills one controller shortly after each intent. Before that
 * controller restarts, a topic creation must succeed. Arguments: launcher, directory, first port, seed, change count.
 */
public class VoterChurn {
    static final Map<Integer, Process> PROCESSES = new ConcurrentHashMap<>();
    static final Set<String> CREATED_TOPICS = ConcurrentHashMap.newKeySet();
    static final int BROKER_ID = 1;
    static String launcher;
    static Path directory;
    static int firstPort;
    static volatile boolean isRunning = true;

    public static void main(String[] arguments) throws Exception {
        launcher = arguments[0];
        directory = Files.createDirectories(Path.of(arguments[1]));
        firstPort = Integer.parseInt(arguments[2]);
        Random random = new Random(Long.parseLong(arguments[3]));
        List<Integer> voterIds = new ArrayList<>(List.of(101, 102, 103));
        Map<String, Object> settings = Map.of("bootstrap.servers", "127.0.0.1:" + (firstPort + BROKER_ID));
        // A connection serves its requests in order, so a pending change needs its own client.
        try (Admin admin = Admin.create(settings); Admin changeAdmin = Admin.create(settings)) {
            for (int nodeId : List.of(101, 102, 103, BROKER_ID)) {
                startNode(nodeId, voterIds);
            }
            Thread load = Thread.ofPlatform().daemon().start(() -> {
                while (isRunning) {
                    createTopic(admin);
                    java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
                }
            });
            for (int change = 0; change < Integer.parseInt(arguments[4]); change++) {
                runChange(admin, changeAdmin, random, voterIds, 104 + change);
            }
            isRunning = false;
            load.join();
            for (int nodeId : Stream.concat(voterIds.stream(), Stream.of(BROKER_ID)).toList()) {
                PROCESSES.get(nodeId).destroyForcibly().waitFor();
            }
            for (int nodeId : Stream.concat(voterIds.stream(), Stream.of(BROKER_ID)).toList()) {
                startNode(nodeId, voterIds);
            }
            waitUntil("a decision after the full restart", () -> createTopic(admin));
            if (!admin.listTopics().names().get().containsAll(CREATED_TOPICS)) {
                throw new AssertionError("A created topic is missing");
            }
            System.out.println("All " + CREATED_TOPICS.size() + " created topics exist after a full restart");
        } finally {
            PROCESSES.values().forEach(Process::destroyForcibly);
        }
    }

    static void runChange(Admin admin, Admin changeAdmin, Random random, List<Integer> voterIds, int newId) throws Exception {
        waitUntil("voters in sync", () -> isInSync(admin));
        int leaderId = admin.describeMetadataQuorum().quorumInfo().get().leaderId();
        boolean isAddition = voterIds.size() == 3 || (voterIds.size() == 4 && random.nextBoolean());
        int subjectId = isAddition ? newId : voterIds.get(random.nextInt(voterIds.size()));
        List<Integer> candidates = List.of(leaderId, leaderId, subjectId, voterIds.get(random.nextInt(voterIds.size())));
        int killedId = candidates.get(random.nextInt(candidates.size()));
        int delayMs = random.nextInt(isAddition ? 900 : 350);
        if (isAddition) {
            startNode(subjectId, voterIds);
            waitUntil("the new controller", () -> Files.exists(directory.resolve(subjectId + "/meta.properties")));
        }
        Future<Void> response = isAddition
                ? changeAdmin.addRaftVoter(subjectId, Uuid.randomUuid(), Set.of(new RaftVoterEndpoint("CONTROLLER", "127.0.0.1", firstPort + subjectId))).all()
                : changeAdmin.removeRaftVoter(subjectId, Uuid.ZERO_UUID).all();
        Thread.sleep(delayMs);
        boolean wasPending = !response.isDone();
        PROCESSES.get(killedId).destroyForcibly().waitFor();
        long killNanos = System.nanoTime();
        waitUntil("a decision without controller " + killedId, () -> createTopic(admin));
        long outageMs = (System.nanoTime() - killNanos) / 1_000_000;
        startNode(killedId, voterIds);
        String result = "success";
        try {
            response.get();
            if (isAddition) {
                voterIds.add(subjectId);
            } else {
                voterIds.remove(Integer.valueOf(subjectId));
                waitUntil("the exit of " + subjectId, () -> !PROCESSES.get(subjectId).isAlive());
            }
        } catch (ExecutionException e) {
            result = e.getCause().toString();
            if (isAddition) {
                PROCESSES.get(subjectId).destroyForcibly().waitFor();
            }
        }
        System.out.printf("%s %d, leader %d, kill %d after %d ms, pending %b, decision after %d ms: %s %s%n",
                isAddition ? "add" : "remove", subjectId, leaderId, killedId, delayMs, wasPending, outageMs, result, voterIds);
        Set<Integer> actualIds = admin.describeMetadataQuorum().quorumInfo().get().voters().stream()
                .map(QuorumInfo.ReplicaState::replicaId).collect(Collectors.toSet());
        if (!actualIds.equals(Set.copyOf(voterIds))) {
            throw new AssertionError("The voters are " + actualIds + ", expected " + voterIds);
        }
    }

    static boolean isInSync(Admin admin) throws Exception {
        QuorumInfo quorum = admin.describeMetadataQuorum().quorumInfo().get();
        return quorum.voters().stream().allMatch(voter -> voter.logEndOffset() >= quorum.highWatermark());
    }

    static boolean createTopic(Admin admin) {
        String name = "topic-" + UUID.randomUUID();
        try {
            admin.createTopics(List.of(new NewTopic(name, 1, (short) 1)), new CreateTopicsOptions().timeoutMs(3_000)).all().get();
            return CREATED_TOPICS.add(name);
        } catch (ExecutionException | InterruptedException e) {
            return false;
        }
    }

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        while (!condition.call()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("Timeout: " + description);
            }
            Thread.sleep(20);
        }
    }

    static void startNode(int nodeId, List<Integer> voterIds) throws Exception {
        Path file = directory.resolve(nodeId + ".properties");
        boolean isBroker = nodeId == BROKER_ID;
        Files.write(file, List.of(
                "process.roles=" + (isBroker ? "broker" : "controller"),
                "node.id=" + nodeId,
                "cluster.id=voter-churn",
                "log.dirs=" + directory.resolve(Integer.toString(nodeId)),
                "listeners=" + (isBroker ? "PLAINTEXT" : "CONTROLLER") + "://127.0.0.1:" + (firstPort + nodeId),
                "controller.quorum.voters="
                        + voterIds.stream().map(id -> id + "@127.0.0.1:" + (firstPort + id)).collect(Collectors.joining(","))));
        ProcessBuilder builder = new ProcessBuilder(launcher, "server", file.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve(nodeId + ".log").toFile()));
        builder.environment().put("RUNFLAT_OPTS", "-XX:MaxRAM=2g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1");
        PROCESSES.put(nodeId, builder.start());
    }
}
