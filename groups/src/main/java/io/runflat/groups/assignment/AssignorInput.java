package io.runflat.groups.assignment;

import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.PartitionSet;
import java.util.BitSet;

/**
 * One member, as an assignor sees it.
 *
 * @param topicNumbers those of the subscribed topics
 * @param previousPartitions a partition that several members have counts for the first
 */
record AssignorInput(MemberIdentity identity, BitSet topicNumbers, PartitionSet previousPartitions) {}
