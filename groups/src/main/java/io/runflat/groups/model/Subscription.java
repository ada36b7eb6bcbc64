package io.runflat.groups.model;

import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.ResourceType;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The topics that a member of the consumer group protocol wants to read. This type is part of the stored format.
 *
 * @param topicNames sorted and distinct
 * @param pattern a regular expression for further names, or empty
 * @param subject whose ACLs filter the matches of {@code pattern}; null without a pattern, or if all topics are allowed
 */
public record Subscription(
        List<String> topicNames, String pattern, @Nullable Subject subject) {
    public static final Subscription NONE = new Subscription(List.of(), "", null);

    /** Keeps a member's log entry below 4 MiB. */
    public static final int MAX_TOPIC_COUNT = 10_000;

    public record Subject(String principal, String host, boolean allowIfNoAcl) {}

    public boolean hasName(String topicName) {
        return Collections.binarySearch(topicNames, topicName) >= 0;
    }

    /** Returns whether there is a pattern, and the topic is one to which it may apply. Does not run the pattern. */
    public boolean mayMatch(String topicName, ClusterImage image) {
        if (pattern.isEmpty() || topicName.equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            return false;
        }
        return subject == null
                || (image.security()
                                        .acls()
                                        .computeAllowedOperations(
                                                subject.principal(),
                                                subject.host(),
                                                ResourceType.TOPIC,
                                                topicName,
                                                subject.allowIfNoAcl())
                                & AclOperation.DESCRIBE.getBit())
                        != 0;
    }
}
