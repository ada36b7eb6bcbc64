package io.runflat.bench.operations;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.PartitionInfo;

/** Creates topics one after the other; then four clients request the Metadata of all topics repeatedly. */
record MetadataListing(int topicCount, int partitionsPerTopic, int requestCount) implements Operation {
    private static final int CLIENT_COUNT = 4;

    /** Only the requests are warmed up, because deleting the topics would load the brokers during the measurement. */
    @Override
    public boolean needsWarmUp() {
        return false;
    }

    @Override
    public void runOperation(OperationContext context) {
        List<String> topics =
                OperationContext.createList(context.scaleCount(topicCount), index -> context.getName() + "-" + index);
        context.measurePhase(
                "create " + topics.size() * partitionsPerTopic + " partitions",
                () -> topics.forEach(topic -> context.createTopic(topic, partitionsPerTopic)));
        var clients = OperationContext.createList(CLIENT_COUNT, _ -> context.createConsumer(false, Map.of()));
        int requestsPerClient = context.scaleCount(requestCount / CLIENT_COUNT);
        Runnable listTopics = () -> context.runConcurrently(CLIENT_COUNT, index -> {
            for (int request = 0; request < requestsPerClient; request++) {
                Map<String, List<PartitionInfo>> listing = clients.get(index).listTopics();
                context.checkResult(
                        topics.stream()
                                .allMatch(topic ->
                                        listing.getOrDefault(topic, List.of()).size() == partitionsPerTopic),
                        "Metadata omits partitions");
            }
        });
        listTopics.run();
        context.measurePhase(CLIENT_COUNT * requestsPerClient + " requests", listTopics);
    }
}
