package io.runflat.bench.controller;

import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Units;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import io.runflat.workload.report.Latency;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/** The phases of {@code bench controller}. Each prints its result, and ends when every broker has the metadata. */
final class ControllerRun {
    private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(100);

    private final LocalCluster cluster;
    private final SimulatedFleet fleet;
    private final PrintWriter out;

    ControllerRun(LocalCluster cluster, SimulatedFleet fleet, PrintWriter out) {
        this.cluster = cluster;
        this.fleet = fleet;
        this.out = out;
    }

    void measureCreation(int topicCount, int partitionCount, int replicationFactor) {
        List<CreateTopicsRequest.Topic> topics = IntStream.range(0, topicCount)
                .mapToObj(index -> new CreateTopicsRequest.Topic(
                        "topic-" + index,
                        (partitionCount + index) / topicCount,
                        replicationFactor,
                        List.of(),
                        Map.of()))
                .toList();
        long startNs = System.nanoTime();
        CreateTopicsRequest.Response response = Tasks.waitForResult(
                fleet.getFirstBroker().sendRequest(new CreateTopicsRequest(topics, TopicDefaults.STANDARD, false)),
                CREATION_TIMEOUT,
                "Creating the topics");
        for (CreateTopicsRequest.Result result : response.results()) {
            if (result.outcome().error() != ControllerError.NONE) {
                throw new CommandException("Creating a topic failed with " + result.outcome());
            }
        }
        fleet.waitForImage("the new topics", image -> image.topics().size() == topicCount);
        printDuration("Create " + partitionCount + " partitions in " + topicCount + " topics", startNs);
    }

    void measureChanges(Duration duration, int batchSize) {
        ClusterImage initial = fleet.getImage();
        long initialEpochSum = sumPartitions(initial, PartitionInfo::partitionEpoch);
        Recorder latenciesUs = new Recorder(2);
        long startNs = System.nanoTime();
        long changeCount = fleet
                .runOnAllBrokers(
                        "Changing ISRs",
                        duration,
                        broker -> new IsrChanges(broker, initial, batchSize, latenciesUs)
                                .proposeUntil(startNs + duration.toNanos()))
                .stream()
                .mapToLong(Long::longValue)
                .sum();
        fleet.waitForImage(
                changeCount + " partition changes",
                image -> sumPartitions(image, PartitionInfo::partitionEpoch) == initialEpochSum + changeCount);
        Latency latency = Latency.summarizeHistogram(latenciesUs.getIntervalHistogram());
        out.printf(
                "Change ISRs in requests of %d: %.0f changes/s, p50 %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
                batchSize,
                changeCount / Units.convertToSeconds(System.nanoTime() - startNs),
                latency.p50Ms(),
                latency.p99Ms(),
                latency.maxMs());
    }

    void measureFailovers() {
        measureFailover("SIGKILL", cluster::killNode, cluster::startNode);
        measureFailover("SIGSTOP", cluster::pauseNode, cluster::resumeNode);
    }

    void measureBrokerCrash(int brokerId) {
        ToLongFunction<PartitionInfo> isLed = partition -> partition.leader() == brokerId ? 1 : 0;
        long ledCount = sumPartitions(fleet.getImage(), isLed);
        long startNs = System.nanoTime();
        fleet.crashBroker(brokerId);
        fleet.waitForImage("the fencing", image -> sumPartitions(image, isLed) == 0);
        ClusterImage fenced = fleet.getImage();
        fleet.runOnAllBrokers("The elections", broker -> new PartitionRecovery(broker, fenced).sendReplies());
        fleet.waitForImage(
                "new leaders", image -> sumPartitions(image, partition -> partition.recovering() ? 1 : 0) == 0);
        printDuration("Move the " + ledCount + " leaderships of a crashed broker", startNs);
    }

    /**
     * Stops every node. All sessions expire together, and the brokers return only then, so each partition needs a
     * recovery election.
     */
    void measureFullRestart() {
        cluster.killNodes(cluster.getControllerIds());
        fleet.stopHeartbeats();
        long startNs = System.nanoTime();
        cluster.startNodes(cluster.getControllerIds());
        fleet.waitForImage(
                "all brokers fenced", image -> image.brokers().values().stream().allMatch(BrokerInfo::fenced));
        fleet.startBrokers();
        long recoveryStartNs = System.nanoTime();
        if (!Waits.waitUntil(RECOVERY_TIMEOUT, RECOVERY_POLL_INTERVAL, this::advanceRecovery)) {
            throw new CommandException("Waited " + RECOVERY_TIMEOUT.toSeconds() + " s for full ISRs");
        }
        printDuration("Elect all leaders and fill the ISRs, once the brokers are unfenced", recoveryStartNs);
        cluster.getControllerIds().forEach(fleet::waitForCatchUp);
        printDuration("Restart all nodes, until every ISR is full", startNs);
    }

    /** Returns whether every ISR was already full. */
    private boolean advanceRecovery() {
        ClusterImage image = fleet.getImage();
        fleet.runOnAllBrokers("The recovery", broker -> new PartitionRecovery(broker, image).sendRequests());
        return sumPartitions(image, partition -> PartitionRecovery.hasFullIsr(partition) ? 0 : 1) == 0;
    }

    /** The time lasts until every broker has had a new request committed. */
    private void measureFailover(String signalName, IntConsumer startFault, IntConsumer endFault) {
        long leaderEpochSum = sumPartitions(fleet.getImage(), PartitionInfo::leaderEpoch);
        int controllerId = fleet.getActiveControllerId();
        long startNs = System.nanoTime();
        startFault.accept(controllerId);
        fleet.runOnAllBrokers("The failover", EmulatedBroker::commitRecord);
        printDuration("Fail over after " + signalName + " to the active controller", startNs);
        endFault.accept(controllerId);
        fleet.waitForCatchUp(controllerId);
        if (sumPartitions(fleet.getImage(), PartitionInfo::leaderEpoch) != leaderEpochSum) {
            throw new CommandException(
                    "The failover from controller " + controllerId + " changed a partition's leader");
        }
    }

    private static long sumPartitions(ClusterImage image, ToLongFunction<PartitionInfo> valueFunction) {
        return image.topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .mapToLong(valueFunction)
                .sum();
    }

    private void printDuration(String description, long startNs) {
        out.printf(
                "%s: %d ms%n",
                description, Duration.ofNanos(System.nanoTime() - startNs).toMillis());
    }
}
