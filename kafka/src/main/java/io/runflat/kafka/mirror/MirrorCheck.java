package io.runflat.kafka.mirror;

import static io.runflat.kafka.mirror.LogReader.getValue;

import io.runflat.kafka.mirror.LogReader.Search;
import io.runflat.kafka.mirror.MirroredCluster.LogEnd;
import io.runflat.kafka.mirror.MirroredCluster.Topic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether applications can move from a flow's source to its target.
 *
 * <p>MirrorMaker commits its position in a partition in one transaction with the copies, so a copy is complete if no
 * committed record follows the position. A position names neither log's identity. The source's first and last records
 * must therefore be in the copy too, which fails if either log was created again or the copy has lost its start. A copy
 * that passes these quick checks is then compared record by record.
 */
public final class MirrorCheck {
    /**
     * Each cluster deletes expired records at its own time, so those past this part of the retention are not compared.
     */
    private static final double COMPARED_RETENTION_FRACTION = 0.9;

    private final MirrorFlow flow;
    private final MirroredCluster source;
    private final MirroredCluster target;
    private final List<String> problems = new ArrayList<>();

    /** By source partition. A partition is removed at its first problem. */
    private final Map<TopicPartition, Copy> copies = new LinkedHashMap<>();

    private MirrorCheck(MirrorFlow flow, MirroredCluster source, MirroredCluster target) {
        this.flow = flow;
        this.source = source;
        this.target = target;
    }

    /** How much of each log a check reads. */
    public enum Scope {
        ALL_RECORDS,
        ENDS_ONLY
    }

    /** @throws IOException if a cluster cannot be read, or {@code topicFilter} selects no topic */
    public static MirrorReport checkFlow(
            MirrorFlow flow, Predicate<String> topicFilter, Predicate<String> groupFilter, Scope scope)
            throws IOException, InterruptedException {
        try (Admin sourceAdmin = Admin.create(flow.createClientSettings(flow.sourceAlias(), "admin"));
                Admin targetAdmin = Admin.create(flow.createClientSettings(flow.targetAlias(), "admin"));
                LogReader sourceReader = new LogReader(flow.createClientSettings(flow.sourceAlias(), "consumer"));
                LogReader targetReader = new LogReader(flow.createClientSettings(flow.targetAlias(), "consumer"))) {
            return new MirrorCheck(
                            flow,
                            new MirroredCluster(sourceAdmin, sourceReader),
                            new MirroredCluster(targetAdmin, targetReader))
                    .createReport(topicFilter, groupFilter, scope);
        } catch (ExecutionException | KafkaException e) {
            throw new IOException("Cannot check " + flow + ": " + (e.getCause() == null ? e : e.getCause()), e);
        }
    }

    private MirrorReport createReport(Predicate<String> topicFilter, Predicate<String> groupFilter, Scope scope)
            throws IOException, ExecutionException, InterruptedException {
        List<String> names = source.listTopics().stream()
                .filter(flow::needsCopy)
                .filter(topicFilter)
                .sorted()
                .toList();
        if (names.isEmpty()) {
            throw new IOException("No topic of " + flow.sourceAlias() + " is selected");
        }
        flow.findMissingEntries().forEach(entry -> problems.add("the file lacks " + entry));
        Map<String, Topic> topics = source.describeTopics(names);
        Set<String> targetNames = target.listTopics();
        loadCopies(
                checkTopics(names, topics, targetNames),
                topics,
                targetNames.contains(flow.getPositionTopic())
                        ? target.readPositions(flow.getPositionTopic())
                        : Map.of());
        checkFirstRecords();
        for (var entry : List.copyOf(copies.entrySet())) {
            String problem = findEndProblem(entry.getValue());
            if (problem != null) {
                rejectCopy(entry.getKey(), problem);
            }
        }
        int groupCount = 0;
        for (String groupId : source.listGroups()) {
            if (groupFilter.test(groupId) && checkGroup(groupId)) {
                groupCount++;
            }
        }
        // An operator repeats the check until it passes, so only the last run reads every record.
        if (problems.isEmpty() && scope == Scope.ALL_RECORDS) {
            compareRecords();
        }
        return new MirrorReport(
                names.size(),
                topics.values().stream().mapToInt(Topic::partitionCount).sum(),
                groupCount,
                problems,
                names.stream()
                        .filter(name ->
                                flow.keepsNames() && !flow.getCopyName(name).equals(name))
                        .map(flow::getCopyName)
                        .toList());
    }

    /** Returns the partitions of the topics without a problem. */
    private List<TopicPartition> checkTopics(List<String> names, Map<String, Topic> topics, Set<String> targetNames)
            throws ExecutionException, InterruptedException {
        Map<String, Topic> copyTopics = target.describeTopics(names.stream()
                .map(flow::getCopyName)
                .filter(targetNames::contains)
                .toList());
        List<TopicPartition> partitions = new ArrayList<>();
        for (String name : names) {
            Topic topic = getValue(topics, name);
            String problem = findTopicProblem(topic, copyTopics.get(flow.getCopyName(name)));
            if (problem != null) {
                problems.add(name + ": " + problem);
                continue;
            }
            for (int index = 0; index < topic.partitionCount(); index++) {
                partitions.add(new TopicPartition(name, index));
            }
        }
        return partitions;
    }

    private static @Nullable String findTopicProblem(Topic topic, @Nullable Topic copy) {
        if (copy == null) {
            return "the copy does not exist";
        }
        if (copy.partitionCount() != topic.partitionCount()) {
            return "the copy has " + copy.partitionCount() + " partitions instead of " + topic.partitionCount();
        }
        if (copy.replacesTimestamps()) {
            return "the copy has message.timestamp.type=LogAppendTime, which replaces its timestamps";
        }
        if (copy.isCompacted() != topic.isCompacted()) {
            return "the copy has another cleanup.policy";
        }
        if (copy.retentionMs() < topic.retentionMs()) {
            return "the copy has retention.ms=" + copy.retentionMs() + ", and the source keeps its records longer";
        }
        return null;
    }

    /** @param positions read before the source's ends, so that a running copy cannot have passed those */
    private void loadCopies(
            Collection<TopicPartition> partitions, Map<String, Topic> topics, Map<TopicPartition, Long> positions)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, LogEnd> copyEnds = target.readLogEnds(
                partitions.stream().map(this::getCopyPartition).toList());
        Map<TopicPartition, LogEnd> sourceEnds = source.readLogEnds(partitions);
        long nowMs = System.currentTimeMillis();
        for (TopicPartition partition : partitions) {
            Topic topic = getValue(topics, partition.topic());
            copies.put(
                    partition,
                    new Copy(
                            topic.isCompacted(),
                            nowMs - (long) (COMPARED_RETENTION_FRACTION * topic.retentionMs()),
                            positions.getOrDefault(partition, -1L),
                            getValue(sourceEnds, partition),
                            getValue(copyEnds, getCopyPartition(partition))));
        }
    }

    private void checkFirstRecords() {
        Map<TopicPartition, Search> sourceSearches = new HashMap<>();
        copies.forEach((partition, copy) -> {
            // A position can be visible before the commit marker of its records.
            if (copy.copyEnd().isSettled()) {
                sourceSearches.put(partition, new Search(copy.minTimestamp(), record -> !copy.isRemovable(record)));
            }
        });
        Map<TopicPartition, RecordSummary> unmatched = source.getReader().findFirstRecords(sourceSearches);
        unmatched
                .entrySet()
                .removeIf(first -> first.getValue().offset()
                        > getValue(copies, first.getKey()).position());

        Map<TopicPartition, Search> copySearches = new HashMap<>();
        unmatched.forEach((partition, first) -> copySearches.put(
                getCopyPartition(partition), new Search(first.timestamp(), record -> record.isCopyOf(first))));
        Map<TopicPartition, RecordSummary> matches = target.getReader().findFirstRecords(copySearches);
        unmatched.keySet().removeIf(partition -> matches.containsKey(getCopyPartition(partition)));

        // The copy may be compacted further than its source.
        Map<TopicPartition, Search> successorSearches = new HashMap<>();
        unmatched.forEach((partition, first) -> {
            if (getValue(copies, partition).isCompacted()) {
                successorSearches.put(
                        partition, new Search(0, record -> record.offset() > first.offset() && record.hasKeyOf(first)));
            }
        });
        unmatched
                .keySet()
                .removeAll(
                        source.getReader().findFirstRecords(successorSearches).keySet());
        unmatched.forEach((partition, first) -> rejectCopy(partition, ComparedLogs.describeMissingRecord(first)));
    }

    private void compareRecords() {
        Map<TopicPartition, Long> sourceStarts = source.getReader().readStartOffsets(copies.keySet());
        Map<TopicPartition, Long> copyStarts = target.getReader()
                .readStartOffsets(
                        copies.keySet().stream().map(this::getCopyPartition).toList());
        List<ComparedLogs> sequences = new ArrayList<>();
        List<ComparedLogs> compacted = new ArrayList<>();
        copies.forEach((partition, copy) -> {
            TopicPartition copyPartition = getCopyPartition(partition);
            ComparedLogs logs = new ComparedLogs(
                    new ComparedLogs.Log(
                            partition,
                            getValue(sourceStarts, partition),
                            copy.sourceEnd().stableOffset()),
                    new ComparedLogs.Log(
                            copyPartition,
                            getValue(copyStarts, copyPartition),
                            copy.copyEnd().stableOffset()),
                    copy.minTimestamp());
            (copy.isCompacted() ? compacted : sequences).add(logs);
        });
        SequenceComparison.compareLogs(source.getReader(), target.getReader(), sequences, this::rejectCopy);
        new KeyComparison(
                        source.getReader(),
                        target.getReader(),
                        Runtime.getRuntime().maxMemory(),
                        this::rejectCopy)
                .compareLogs(compacted);
    }

    private static @Nullable String findEndProblem(Copy copy) {
        LogEnd sourceEnd = copy.sourceEnd();
        if (copy.position() >= sourceEnd.highWatermark()) {
            return "the copy differs: MirrorMaker continues at offset %d, and the source ends at %d"
                    .formatted(copy.position() + 1, sourceEnd.highWatermark());
        }
        if (copy.position() < sourceEnd.getLastOffset()) {
            return "offsets %d to %d are not copied".formatted(copy.position() + 1, sourceEnd.getLastOffset());
        }
        if (!sourceEnd.isSettled()) {
            return "the source has an open transaction or new records at offset " + sourceEnd.stableOffset();
        }
        if (!copy.copyEnd().isSettled()) {
            return "the copy has an open transaction or new records at offset "
                    + copy.copyEnd().stableOffset();
        }
        RecordSummary last = sourceEnd.lastRecord();
        RecordSummary lastCopy = copy.copyEnd().lastRecord();
        if (last != null
                && last.offset() == copy.position()
                && !copy.isRemovable(last)
                && (lastCopy == null || !lastCopy.isCopyOf(last))) {
            return "the copy differs: it does not end with the record at offset " + last.offset();
        }
        return null;
    }

    /**
     * Checks all partitions of the group's topics: without an offset, a consumer's default skips the first new records.
     * Returns whether one of them has a complete copy.
     */
    private boolean checkGroup(String groupId) throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> sourceOffsets = source.readGroupOffsets(groupId);
        Set<String> topics =
                sourceOffsets.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet());
        List<TopicPartition> partitions = copies.keySet().stream()
                .filter(partition -> topics.contains(partition.topic()))
                .toList();
        Map<TopicPartition, Long> targetOffsets = partitions.isEmpty() ? Map.of() : target.readGroupOffsets(groupId);
        for (TopicPartition partition : partitions) {
            TopicPartition copyPartition = getCopyPartition(partition);
            String problem = findOffsetProblem(
                    getValue(copies, partition),
                    sourceOffsets.getOrDefault(partition, -1L),
                    targetOffsets.get(copyPartition));
            if (problem != null) {
                problems.add("group %s %s in %s".formatted(groupId, problem, copyPartition));
            }
        }
        return !partitions.isEmpty();
    }

    /** A group that lags at the source may repeat records, because MirrorMaker translates its offset downward. */
    private static @Nullable String findOffsetProblem(Copy copy, long sourceOffset, @Nullable Long targetOffset) {
        if (targetOffset == null) {
            return "has no offset";
        }
        boolean lagsAtTarget = targetOffset <= copy.copyEnd().getLastOffset();
        RecordSummary last = copy.sourceEnd().lastRecord();
        boolean lagsAtSource = last != null && sourceOffset <= last.offset() && !copy.isRemovable(last);
        if (targetOffset > copy.copyEnd().highWatermark() || (lagsAtSource && !lagsAtTarget)) {
            return "would skip records before offset " + targetOffset;
        }
        if (sourceOffset > copy.position() && lagsAtTarget) {
            return "would repeat records from offset " + targetOffset;
        }
        return null;
    }

    private void rejectCopy(TopicPartition partition, String problem) {
        if (copies.remove(partition) != null) {
            problems.add(partition + ": " + problem);
        }
    }

    private TopicPartition getCopyPartition(TopicPartition partition) {
        return new TopicPartition(flow.getCopyName(partition.topic()), partition.partition());
    }

    /**
     * @param minTimestamp records with an earlier timestamp may have expired in either log
     * @param position the source offset of the last copied record, or -1
     */
    private record Copy(boolean isCompacted, long minTimestamp, long position, LogEnd sourceEnd, LogEnd copyEnd) {
        /** Whether a correct copy may have deleted {@code record} without holding a later record of its key. */
        boolean isRemovable(RecordSummary record) {
            return record.timestamp() < minTimestamp || (isCompacted && record.isTombstone());
        }
    }
}
