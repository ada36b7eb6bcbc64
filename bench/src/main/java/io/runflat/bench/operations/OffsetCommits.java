package io.runflat.bench.operations;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Each group commits offsets for all partitions, one synchronous request after the other. */
record OffsetCommits(int groupCount, int partitionCount, int commitsPerGroup) implements Operation {
    @Override
    public void runOperation(OperationContext context) {
        int commitCount = context.scaleCount(commitsPerGroup);
        List<TopicPartition> partitions = context.createTopic(context.getName(), partitionCount);
        var consumers = OperationContext.createList(
                groupCount,
                index -> context.createConsumer(
                        false, Map.of("group.id", context.getName() + "-" + index, "enable.auto.commit", false)));
        context.runConcurrently(groupCount, index -> consumers.get(index).commitSync(createOffsets(partitions, 0)));
        context.measurePhase(
                groupCount * commitCount + " commits",
                () -> context.runConcurrently(groupCount, index -> {
                    for (int offset = 1; offset <= commitCount; offset++) {
                        consumers.get(index).commitSync(createOffsets(partitions, offset));
                    }
                }));
        consumers.forEach(consumer -> context.checkResult(
                consumer.committed(Set.copyOf(partitions)).equals(createOffsets(partitions, commitCount)),
                "a group's offsets differ from its last commit"));
    }

    private static Map<TopicPartition, OffsetAndMetadata> createOffsets(List<TopicPartition> partitions, long offset) {
        return partitions.stream().collect(Collectors.toMap(Function.identity(), _ -> new OffsetAndMetadata(offset)));
    }
}
