package io.runflat.kafka.mirror;

import java.util.List;

/**
 * @param partitionCount the partitions of the checked topics
 * @param groupCount the checked groups that have an offset in one of them
 * @param renamedTopics the names of copies that differ from their source's, although the file keeps names
 */
public record MirrorReport(
        int topicCount, int partitionCount, int groupCount, List<String> problems, List<String> renamedTopics) {}
