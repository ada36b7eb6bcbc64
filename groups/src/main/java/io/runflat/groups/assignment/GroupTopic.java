package io.runflat.groups.assignment;

import io.runflat.common.TopicId;

/**
 * A topic with at least one subscriber in a group.
 *
 * @param number from 0 to the group's topic count, exclusive
 * @param partitionCount of the first partitions, which are assigned
 */
record GroupTopic(TopicId id, int number, int partitionCount) {}
